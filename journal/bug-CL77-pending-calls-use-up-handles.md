# CL77: pending calls on views bring a bug of MPICH 4.0 nearer

**Fixed** after this was written. Pending calls now hold a reference to the program's type, and MPICH is given no new one: see [mpi-datatypes](mpi-datatypes.md).

**Found by** the developer who fixed [CL76](bug-CL76-packed-short.md).

**How it shows.** Once about 780 datatypes have been alive together, MPICH 4.0.2 can pack a contiguous derived type short, in silence. `MPI_Bsend`,
`MPI_Sendrecv_replace` and `MPI_Alltoall` in place then deliver wrong bytes, in any memory and without saltpan too. But a pending call on a view with a
derived datatype holds up to two more datatypes, and an `MPI_Alltoallw` up to two for each peer. So about 390 pending calls can give such a handle to a
type that the program makes afterwards, although it has few of its own.

**What was tried.** CL76's fix took away the copies of built-in types, and made saltpan's own types safe at any handle. The copy of a derived type is
needed because the program may free the type while the call is pending. Pending calls could share one copy, but a freed handle is used again, so that
means intercepting `MPI_Type_free`, also where it was looked up early. That has not been written. Calls on ordinary memory are passed on as they are.

**How to avoid it.** Use MPICH 5 or Open MPI, or make contiguous datatypes before posting the calls. That does not help
[one-sided calls](bug-CL83-pending-calls-spoil-one-sided-calls.md).

**Test.** `test_pending_receives_of_a_derived_type_spoil_no_other_call`, in `tests/mpi/test_mpi_copies.py`.
