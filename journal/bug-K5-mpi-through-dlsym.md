# K5: MPI through `ctypes` committed halos that never arrived

**Found by** the independent review of `817c83f`.

**How it showed.** Without `saltpan exec`, `MPI_Neighbor_alltoall` on MPICH returned success and moved nothing. A library that was loaded under an open
view went unwrapped too.

**Cause.** Only the offset tables of loaded libraries were pointed at the wrappers. `dlsym`, and the loader for later libraries, still found MPI itself.
Its single copy then failed on the view, of which MPICH takes no notice.

**Fix**, in `preload/mpi/binding.rs`:

- MPI's own table of symbols is changed to name the wrappers, so every later lookup finds those.
- While no MPI is loaded, `dlsym` goes through a stub that notices the first lookup of an MPI call.
- An address that was looked up before the program connected cannot be taken back. So a single copy of MPICH's that fails now stops the program with the remedy.

The first form of this fix brought two bugs of its own:

- A receive that was looked up after connecting went into a wrapper's copy, and a wait from before never stored it. Now `python/saltpan/_mpi.py` repoints the
  functions that `ctypes` libraries have kept, and a commit is refused while a receive into one of its views has not been seen to complete.
  With a bare address and a spilled array, or before the commit, the old bytes could still be read. That was [CL18](bug-CL18-early-addresses.md).
- A program at a fixed address that takes the address of `dlsym` has a stub for it, which led our own back to itself. Its references are left alone.

A later gap: a library that was opened with `RTLD_DEEPBIND`, and brought MPI along, was bound to MPI itself, and lost its halos in silence, even under `saltpan exec`.
The stub now also notices a lookup in a library that needs MPI, and references that are bound to MPI itself are always repointed. Until MPI is loaded, each `dlsym` on a handle costs a second one.

**Tests.** `test_mpi_called_through_ctypes_is_right_or_stops`, `tests/mpi/test_mpi_lookups.py`, the `ctypes` cases of `test_exchanges`,
and `test_a_program_at_a_fixed_address_may_take_the_address_of_dlsym`.

**Cost.** Connecting scans the relocations of all libraries, also in a program without MPI. Without `saltpan exec`, so does the first view after a
library has been loaded. A Python program with MPI searches its objects once. A commit looks through the pending requests, for which the
interface of the preloaded library is now number 4. The stub is in assembly, for x86-64 and AArch64, and the latter has not been run.
