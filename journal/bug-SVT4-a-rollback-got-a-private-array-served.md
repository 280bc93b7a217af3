# SVT4: a rollback or `cp` got a private array served that a colleague had moved in (in part still open)

**Found** by an independent tester (a model). The copy of an array that had been left out was served.

**Cause.** A copy has no mover.

**Fix.** The server lends by modes: see [lending-by-modes](lending-by-modes.md). **Still open:** if what was moved and then copied is the served name itself, and is wholly private, a new server cannot tell it from a private dataset that its owner means to serve. That needs the mover to be carried through restores and backups.

**Cost.** A variable that is less open than its group is no longer served with it.

**Test.** `serving/test_reach.py::test_a_rollback_serves_nothing_that_a_colleague_moved_in`; for the rest, `serving/test_reach.py::test_a_new_server_refuses_a_private_array_*`.
