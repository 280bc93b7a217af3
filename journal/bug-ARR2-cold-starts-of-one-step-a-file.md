# ARR2: a date that two cold starts shared was stored twice

**Found by** an independent tester (a model), in the fix of USE5.

**How it showed.** Each file had one step, with its date as text and its minutes since the run's start.

**Cause.** The minutes were ignored only if all files started at one number.

**Fix.** They are ignored whenever [the dates keep pace with them](bug-ARR1-counts-and-dates-of-writing.md).

**Tests.** `tests/transfer/test_restart_labels.py`: `cold_starts_of_one_step_a_file_*`.

**Cost.** None.
