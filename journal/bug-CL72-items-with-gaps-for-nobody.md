# CL72: items with gaps that were for nobody got SIGSEGV

**Found by** an independent tester of the clients and connectors.

**How it showed.** The edge rank of a halo exchange gave `MPI_PROC_NULL` the column before its first, which MPI never touches.

**Cause.** The column reached into a view, so all of it was packed into a mirror. The fix of [CL65](bug-CL65-send-to-nobody.md) guarded only items with no gaps.

**Fix.** A buffer whose only peer is `MPI_PROC_NULL` gets no mirror. Nor does the part for a neighbour beyond the edge of a Cartesian grid.

**Test.** `test_items_with_gaps_for_nobody_may_lie_nowhere`, in `tests/mpi/test_mpi_copies.py`.

**Cost.** A neighbourhood collective makes up to two local MPI calls for each part.
