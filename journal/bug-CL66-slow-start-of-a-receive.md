# CL66: a receive of thousands of blocks across views took seconds to start

**Found by** an independent tester of the fixes of CL57 and CL59.

**How it showed.** `MPI_Irecv` of 4,000 particles from three views took 7 s, where it had taken 2 ms.

**Cause.** [CL59](bug-CL59-receive-around-a-view.md)'s fix searched every loaded library for a function, four times a block, and bounded only each level of a type.

**Fix.** The search is made once, and the whole type has one budget.

**Test.** The case `many blocks` of `test_buffers_from_python_may_reach_beyond_a_view`, in `tests/mpi/test_mpi_copies.py`.

**Cost.** None.
