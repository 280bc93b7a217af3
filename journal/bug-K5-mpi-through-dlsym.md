# K5: MPI through `ctypes` committed halos that never arrived

**How it showed.** Without `saltpan exec`, `MPI_Neighbor_alltoall` on MPICH returned success and moved nothing. A library that was loaded under an open
view went unwrapped too.

**Cause.** Only the offset tables of loaded libraries were pointed at the wrappers. `dlsym`, and the loader for later libraries, still found MPI itself.
Its single copy then failed on the view, of which MPICH takes no notice.

**Fix**, in `preload/mpi/binding.rs`:

- MPI's own table of symbols is changed to name the wrappers, so every later lookup finds those.
- While no MPI is loaded, `dlsym` goes through a stub that notices the first lookup of an MPI call.
- An address that was looked up before the program connected cannot be taken back. So a single copy of MPICH's that fails now stops the program with the remedy.

**Tests.** `test_mpi_called_through_ctypes_is_right_or_stops`, `tests/regressions/test_mpi_lookups.py`, and the `ctypes` cases of `test_exchanges`.

**Cost.** Connecting scans the relocations of all libraries, also in a program without MPI. Without `saltpan exec`, so does the first view after a
library has been loaded. The stub is in assembly, for x86-64 and AArch64, and the latter has not been run.
