# PRG2: a nested datatype got another type's layout

**Found by** an independent tester (a model), in the fix of CL49. No release had it.

**How it showed.** Under Open MPI, a receive put 511 of 1,024 values in the wrong elements, and a file write from a view got SIGSEGV.

**Cause.** Open MPI reuses the handles of a type's parts. The map was read anew for such a handle, but `or_insert` then gave the old one.

**Fix.** The new map replaces it.

**Test.** `nested_types_keep_their_own_layouts_although_open_mpi_reuses_handles`.
