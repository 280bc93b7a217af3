# OPS10: a first drive could not be put back

**Found by** an independent tester (a model).

**How it showed.** Both orders of `dir` were refused, each asking for the other.

**Cause.** No later drive could have a replica. While the first was away, the second had got one.

**Fix.** The replica that was written last must be on the first drive. If a wrong clock makes that the older one, it is an old disk like any other, and catches up before it votes.

**Tests.** `operations/test_what_is_safe.py::a_first_drive_can_be_put_back`.

**Cost.** The outdated replica stays on its drive until the operator deletes it.
