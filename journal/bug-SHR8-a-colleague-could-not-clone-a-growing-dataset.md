# SHR8: a colleague could not clone a dataset that was being appended to

**Found** by an independent tester (a model). `cp` failed with "may not read" whenever an append landed in each of its three attempts.

**Cause.** The directory shares a replaced array's bytes only with a holder whom it knows, and it knows of no pin.

**Fix.** After one refusal, the clone holds its source by a passing named snapshot. The further attempts are gone.

**Cost.** Two commits, only after a refusal.

**Test.** `security/test_every_holder.py::test_a_colleague_clones_*`.
