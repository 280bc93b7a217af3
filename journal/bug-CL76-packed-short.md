# CL76: MPICH 4.0 packed a view's items short, in silence

**Found by** an independent tester of the clients and connectors, who made the same random exchanges on a view and on ordinary memory.

**How it showed.** With about 780 datatypes alive, or as many receives into views pending, `MPI_Alltoallw` and `MPI_Sendrecv_replace` on a view
delivered a wrong last element. So did `MPI_Bsend` and `MPI_Alltoall` in place. The same calls on ordinary memory were right.

**Cause.** To pack a contiguous derived datatype whose elements are all alike, MPICH 4.0.2 rounds the length down to a multiple of the handle's second
byte, and reports success: 19 of 32 bytes for the handle `0xcc001305`. That rule comes from experiments, not from its source. saltpan led programs there
in three ways. It packed their items and never looked at the length. It gave MPI a contiguous type in place of one with gaps, which some calls pack
again. And it made a datatype for every pending receive, which drove the handles up.

**Fix.**

- The length of every pack and unpack is checked. What MPICH rounds off a run with no gaps is copied. Any other shortfall stops the program with a message.
- If the type for a packed copy gets such a handle, it is made of two kinds of bytes, which MPICH packs whole. An item of one byte needs no derived type.
- A pending operation keeps no copy of a built-in type.

MPICH still packs the program's own contiguous types short, with or without saltpan. [CL77](bug-CL77-pending-calls-use-up-handles.md) is saltpan's part in that.

**Test.** `test_a_view_is_sent_whole_with_many_datatypes_alive` and `test_pending_receives_of_a_built_in_type_spoil_no_other_call`, in
`tests/mpi/test_mpi_copies.py`. No library here unpacks short, so no test reaches the new message.

**Cost.** With MPICH's binary interface and many datatypes alive, a packed copy makes two datatypes and not one. A pending operation makes one more local call for each part.

**The tester's random exchanges** now agree on MPICH 4.0 and 5.0 and Open MPI 4.1, with one exception. With one rank and leaked datatypes, MPICH 4.0 aborts in the
reference run on ordinary memory, at `MPI_Sendrecv_replace` of a contiguous type. That call aborts without saltpan too.
