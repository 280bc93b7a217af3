# CL77: MPICH 4.0 sent contiguous types short from ordinary memory

**Found by** an independent tester (a model).

**How it showed.** With 2,000 datatypes alive, `MPI_Bsend`, `MPI_Sendrecv_replace` and `MPI_Alltoall` in place delivered wrong last bytes, and `MPI_Pack` packed 19 bytes of 32.

**Cause.** [MPICH's own](bug-CL76-packed-short.md): it rounds the length down to a multiple of the handle's second byte.

**Fix.** The handle tells which types are at risk (`is_packed_short`). A buffer of such a type that may be sent gets a packed copy in any memory, which MPICH is given as a built-in type. `MPI_Pack` has a wrapper that copies the rest. In a small C program, `MPI_Unpack`, `MPI_Allgatherv`, `MPI_Allreduce`, `MPI_Put`, `MPI_Get` and `MPI_Accumulate` were right with such a type, so they keep it.

**Tests.** `test_plain_memory_is_sent_whole_with_many_datatypes_alive`.

**Cost.** One copy of such a buffer, under MPICH 4.0 alone. Calls that a program makes before it connects are left to MPICH.
