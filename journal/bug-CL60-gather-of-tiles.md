# CL60: a gather of tiles into a view asked for a copy of 256 TiB

**Found by** an independent tester of the clients and connectors.

**How it showed.** `MPI_Gatherv` of four tiles into a view of 128 MiB stopped the program for lack of room. Its subarray type was resized to one element, as textbooks have it.

**Cause.** MPI is given a packed copy, and kept the program's displacements. Those count elements there, but whole tiles in the copy.

**Fix.** Where an item is larger than its extent, the parts are laid end to end and MPI is given new displacements, as for `MPI_Alltoallw`.

**Test.** `test_tiles_are_gathered_into_a_view_and_scattered_from_it`, in `tests/mpi/test_mpi_copies.py`.

**Cost.** None.
