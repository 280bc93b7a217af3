# CL67: CL59 was still there for mpi4py on MPICH

**Found by** an independent tester of the fixes of CL57 and CL59.

**How it showed.** A pending receive into two views had the commit of a third refused, which lay between them.

**Cause.** mpi4py makes its types with large counts where MPI has them, and [CL59](bug-CL59-receive-around-a-view.md)'s fix took those whole.

**Fix.** They are taken apart too. Their numbers do not show whether offsets count bytes or items, so the blocks are believed only if together they have the type's own bounds.

**Test.** The case `between` of `test_buffers_from_python_may_reach_beyond_a_view`, in `tests/mpi/test_mpi_copies.py`.

**Cost.** None.
