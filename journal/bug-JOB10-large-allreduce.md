# JOB10: a large `allreduce` got a rank killed

**Found by** an independent tester (a model).

**How it showed.** A sum of 135 MiB on nodes of 256 MiB ended with status 137.

**Cause.** The values and the result passed through three whole copies in memory that does not spill.

**Fix.** The reduction works in place, round by round: in a NumPy copy, or in the C caller's buffer. `broadcast` and `allgather` were killed in the same way, and now send large NumPy arrays in slabs beside the pickle.

**Cost.** After an error, a C caller's buffer may be partly combined.

**Tests.** `test_a_sum_of_half_a_nodes_memory_spills`, `test_other_collective_calls_of_large_arrays_spill`.
