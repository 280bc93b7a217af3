# ARR1: a date of writing hid a restart's repeats

**Found by** an independent tester (a model), in the fix of USE5. No release had it.

**How it showed.** Times in "seconds since start of simulation" lay beside each record's date of writing. Repeated steps were stored twice, even with `--overlap`.

**Cause.** That fix let any date outweigh such a count.

**Fix.** Dates do so only if they keep pace with the count, in most of the files' first 16 steps. Otherwise both must be equal, and [such repeats are refused](bug-ARR9-a-count-merged-other-days.md).

**Tests.** `tests/transfer/test_restart_labels.py`: `the_date_of_writing_*`.

**Cost.** Those imports need `--drop` for the date of writing.
