# DSF3: hours of different days were merged

**Found by** an independent tester (a model), in the fix of XR31. No release had it.

**How it showed.** Daily files counted the hour of the day, and one began late. Beside `--from-name` they were refused, or equal hours were merged.

**Cause.** Any difference in the files' first numbers was taken for a running clock.

**Fix.** Each file must start and end later than the one before. Such files can still be either kind, so their repeats are refused until `--overlap` or `--allow-repeats` says which.

**Tests.** The last two of `transfer/test_restart_labels.py`.

**What is left.** A restart that ends before the run that it repeats goes by its name, as before XR31's fix, and its steps are stored twice.
