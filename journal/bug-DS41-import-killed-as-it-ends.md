# DS41: an appending import that was killed as it ended appended again

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Killed after it had deleted its [receipt](one-commit.md#doing-it-once) and run again, it appended files without times twice.

**Cause.** The pool cannot tell that process from one that exited, and the same command may be a deliberate second append.

**Fix.** The user says which it is. Where the check for repeated times would not stop a second run, a record takes the receipt's place, and is kept for a day as that is.
A run that finds it, while the dataset is still long enough to have those steps, raises and names `--start STEP`. It says so if those steps have other values, as in a dataset that was built anew. With that flag the files are appended only if the
dataset has that length, so such a command can be run again at any time. A plain "again" flag would have the same bug. A process whose own call has returned knows
the outcome, and may repeat it without the flag, unless another has repeated it since.

**Tests.** In `tests/datasets/test_repeats.py`, `an_import_that_is_killed_as_it_exits_appends_once` and the five after it.

**Cost.** A second command that appends the same unchanged files within a day needs `--start`, if they have no times or it has `--allow-repeats`. Such an append makes one more
empty array. After a day, only `--start` or the files' times stop a repeat.

This code has since been replaced by [one key for each dimension](one-key-for-each-dimension.md).
