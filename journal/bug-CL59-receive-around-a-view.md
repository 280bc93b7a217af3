# CL59: a pending receive into plain variables had every commit refused

**Found by** an independent tester of the clients and connectors.

**How it showed.** A program kept a receive open for a message that would stop it, with a struct datatype over a global and a local variable. Each commit of a view was refused, as if a message were still to come into it.

**Cause.** All from a datatype's first byte to its last was taken for its own, and every view lies between the globals and the stack.

**Fix.** `mpi/places.rs` takes apart a datatype that has gaps and does not lie within one view. A commit is refused, and a view is pinned, only if one of the blocks touches it.

**Test.** `test_a_receive_refuses_the_commits_of_its_own_views_alone`, in `tests/mpi/test_mpi_copies.py`.

**Cost.** Some calls into MPI for each block when such a receive starts. Beyond about 16,000 blocks a type is taken whole, which errs on the side of refusing.
The fix caused [CL66](bug-CL66-slow-start-of-a-receive.md), and missed [CL67](bug-CL67-types-with-large-counts.md).
