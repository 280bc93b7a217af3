# K130: after an upgrade, `serve` gave out a private array that had been moved in before it

**Found** by an independent tester (a model). A colleague made the move under 0.3.

**Cause.** Format 9 recorded no mover, and the server trusted an unknown one.

**Fix.** The server lends by modes: see [lending-by-modes](lending-by-modes.md).

**Cost.** A variable that is less open than its group is no longer served with it.

**Test.** `serving/test_reach.py::test_a_rollback_serves_nothing_that_a_colleague_moved_in`, whose cases all lack a mover.
