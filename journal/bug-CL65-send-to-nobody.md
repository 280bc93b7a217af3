# CL65: a send to nobody from past the end of a view got SIGSEGV

**Found by** an independent tester of the fixes of CL57 and CL59.

**How it showed.** The edge rank of a halo exchange gave `MPI_PROC_NULL` the row after its last, which MPI never reads.

**Cause.** Since [CL57](bug-CL57-datatype-over-two-views.md), what may be sent was loaded whole.

**Fix.** Beyond its first view it is loaded as far as there is memory. That serves a collective's absent neighbour too.

**Test.** `test_a_send_to_nobody_may_lie_past_the_end`, in `tests/mpi/test_mpi_copies.py`.

**Cost.** A system call for each page of such a buffer that lies in ordinary memory.
