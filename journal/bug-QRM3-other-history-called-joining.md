# QRM3: voters with another history were called "still joining"

**Found by** an independent tester (a model).

**How it showed.** After `resume --lost` on old disks, the lost voters came back with the missing commits. `status` said "give them a moment" for ever.

**Cause.** The pool had been restarted since the disks were imaged, so each side had a branch that the other lacked. Neither follows the other then, and only a node that follows reported anything.

**Fix.** Each node remembers the members that spoke for another history from their addresses on record, until they join again. `status` names them, and the part of the runbook to follow.

**Tests.** `tests/faults/test_returning_lost_voters.py`.

**Cost.** None.
