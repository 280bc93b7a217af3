# CL82: a large `MPI_Allgatherv` aborts if only some ranks hold a view

**Fixed** after this was written. The copy now keeps its gaps for this call: see [mpi-datatypes](mpi-datatypes.md).

**Found by** an independent tester of MPI.

**How it shows.** Under MPICH 4.0 and 5.0, three ranks gather 30,000 doubles each into a type with gaps. One receives into a view, and the others into
ordinary memory. The job aborts with "Message truncated".

**Cause.** The copy's type has the same size as the program's, but another extent. The error stack shows that MPICH's ring cuts its pieces by extent, so
the ranks disagree.

**What was tried.** No fix was tried. The copy could keep its gaps for this call, but interleaved tiles and distant addresses would need care.

**How to avoid it.** Use `MPI_Iallgatherv`, or Open MPI.

**Test.** `test_one_rank_gathers_into_a_view`, in `tests/mpi/test_mpi_copies.py`.
