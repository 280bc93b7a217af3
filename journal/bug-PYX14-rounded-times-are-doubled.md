# PYX14: with `--lossy time`, a repeated append doubled its steps

**Found by** an independent tester (a model).

**How it showed.** Each run added the step again, even with `--overlap first`.

**Cause.** The file's exact times were compared with the stored, rounded ones.

**Fix.** Steps are placed by their labels as they would be stored. Since different steps can then look the same, `--overlap` does not settle them: their values must agree.

**Test.** `transfer/test_rounded_times.py`.

**Cost.** Steps whose times are rounded cannot be replaced without `--recode`.
