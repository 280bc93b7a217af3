# OTL13: a restored backup got a private array served that a colleague had moved in

**Found** by an independent tester (a model). An operator restored the pool with `--overwrite`, and the owner did nothing.

**Cause.** A manifest has no mover, and the restore's rename made the operator the mover.

**Fix.** The server lends by modes: see [lending-by-modes](lending-by-modes.md).

**Cost.** A variable that is less open than its group is no longer served with it.

**Test.** `serving/test_reach.py::test_a_rollback_serves_nothing_that_a_colleague_moved_in`.
