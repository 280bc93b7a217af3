# CL27: where MPI's code could not be changed, a receive that was too large to pin stopped the program

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** With single copy or RDMA, on AArch64 or where memory may not be made executable, `MPI_Irecv` of a column of a large array stopped the program. A mirror would have served it.

**Cause.** [CL21](bug-CL21-code-that-stays.md) gave MPI the view itself there, since a wait through an early address would never store a mirror.

**Fix.** Such a buffer gets a mirror, and the program gets a generalized request in place of the real one (`preload/mpi/proxies.rs`). The wrappers swap it back, and `MPI_Cancel` is now among them.
If an early address hands the proxy to MPI, that calls back, and the program stops with the remedy. `MPI_Start` turns a proxy down by itself.
Under `saltpan exec`, with single copy off and no RDMA, the view is still lent, so early addresses work.

**Tests.** `test_a_column_beyond_memory_is_received_by_single_copy_where_code_is_fixed` and `test_a_request_beyond_memory_is_right_or_stops_where_code_is_fixed`.

**Cost.** Without `saltpan exec`, a program that completes such a request through an early address is now stopped also where MPI would only have used loads and stores.
One-sided calls and split collectives have no request to replace, so one that spans too much still stops the program there. None of this has run on AArch64.
