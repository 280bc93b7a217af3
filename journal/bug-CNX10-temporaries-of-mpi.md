# CNX10: a reduction beyond memory got its rank killed (fixed under `saltpan exec`)

**Found by** an independent tester (a model).

**How it showed.** `MPI_Reduce` of a 300 MiB view on nodes of 256 MiB.

**Cause.** MPI allocates a temporary as large as the message, which may not spill.

**Fix.** During a call whose copy is in a file, large allocations go to files too (`preload/mpi/temporaries.rs`).

**Tests.** `tests/mpi/test_large_reductions.py`.

**Cost.** Freeing an address that starts a page looks through 64 words.

**What is left.** Without `saltpan exec` nothing wraps `malloc`, so MPI's temporary takes memory as the program's own allocations do.
