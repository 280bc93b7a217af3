# XR31: a restart that ended early was stored twice

**Found by** a developer (a model), in the fix of DSF3.

**How it showed.** Beside `--from-name`, with times in plain seconds, a restart ended before the run that it repeated. Its steps were joined again, with a warning. So were those of a second restart from the same checkpoint, or from an earlier one.

**Cause.** Numbers that did not rise from file to file at both ends were all taken to count within each file.

**Fix.** That now takes a sign: a later file starts at or before the first one's start, all files end at one number, or a file's own numbers do not rise. Without one, repeats are refused. Nothing more is merged, not even with `--overlap`, since merging such files lost data in DSF3.

**Tests.** `tests/transfer/test_restart_labels.py`: `a_restart_that_does_not_count_on_*` and `a_short_day_follows_*`.

**Cost.** Daily files need `--allow-repeats` if the first starts earlier in its day than all the others, and they do not all end alike.

A restart from the very first step, or to the very step at which its run ended, has the same numbers as a second day. Such files go by their names, with the warning that time goes backwards. [The manual](../docs/files.md#import) gives the rule.
