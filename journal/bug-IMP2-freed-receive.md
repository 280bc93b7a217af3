# IMP2: a small view committed under a freed receive

**Found by** an independent tester (a model), who read the fix of CNX1.

**How it showed.** After `MPI_Request_free`, zeros replaced the saved values.

**Cause.** Only a receive with a mirror stopped the program there. A loan went to the orphans, where no commit looks.

**Fix.** Either stops it, with the same advice.

**Test.** `tests/mpi/test_freed_receives.py`.
