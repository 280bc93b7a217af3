# CNX10: a reduction beyond memory got its rank killed

**Found by** an independent tester (a model).

**How it showed.** `MPI_Reduce` of a 300 MiB view on nodes of 256 MiB.

**Cause.** MPI allocates a temporary as large as the message, which may not spill.

**Fix.** During a call whose copy is in a file, large allocations go to files too (`preload/mpi/temporaries.rs`).

**Tests.** `tests/mpi/test_large_reductions.py`.

**Cost.** Freeing an address that starts a page looks through 64 words.

**Without `saltpan exec`** nothing wrapped `malloc`. Now the first call whose copy is in a file leads `malloc`, `free` and their relatives to the wrappers (`heap::wrap_late`). These pass on all but such temporaries.
A program that never sends so large a message is not touched. Nor is one with an allocator of its own, in which no `malloc` spills under `saltpan exec` either.
