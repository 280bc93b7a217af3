# SIB4: an append got a private array served that a colleague had moved in

**Found** by an independent tester (a model). The array was left out until its owner appended along a later axis.

**Cause.** That replaces the array, and a replacement has no mover.

**Fix.** The server lends by modes: see [lending-by-modes](lending-by-modes.md). A running server also refuses to follow its name to something less open.

**Cost.** A variable that is less open than its group is no longer served with it.

**Test.** `serving/test_reach.py::test_a_rollback_serves_nothing_that_a_colleague_moved_in`, `serving/test_reach.py::test_a_served_array_is_not_followed_to_a_less_open_one`.
