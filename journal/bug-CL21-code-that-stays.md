# CL21: where MPI's code could not be changed, an early address moved the wrong bytes

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** In a process that may make no memory executable, a receive into a spilled array was completed through an address of `MPI_Wait` from before
connecting. The array kept its old values. `MPI_Start` sent old bytes in the same way.

**Cause.** [CL18](bug-CL18-early-addresses.md)'s jumps could not be written, and the wrappers gave MPI a copy all the same. Nothing then loaded or stored it.

**Fix.** `entries::divert` says whether every jump is in place. If not, `preload/mpi/lending.rs` gives MPI the view itself, pinned, for each buffer that a later call would
have had to copy: those of receives that outlive their call, and of persistent requests. So it does not matter how the operation is completed. The pin ends when a wrapper
sees the completion, or when MPI uses the request again.

A buffer that spans more than can be pinned is left to page faults. MPI's own loads and stores wait for those, and a single copy or a socket fails loudly.
A network card would not, nor would a file without `saltpan exec`, so there the program is stopped with the remedy.

A commit is still refused until a wrapper has seen each request complete that receives into its views, since a program that forgets to wait would commit half a message.

**Tests.** `test_a_commit_is_refused_while_a_receive_is_under_way`, and those of `tests/mpi/test_mpi_lookups.py` that end in `where_code_is_fixed`.

**Cost.** None where the jumps can be written. Elsewhere, AArch64 included, such a call brings all that its buffer spans into memory, also the gaps of a column. A view's commit is refused there if its receive was completed through an early address, which is known issue CL31.
A buffer of over half of the node stopped the program, with RDMA or single copy. That was [CL27](bug-CL27-too-large-to-pin.md).
A commit is not refused there if the program has left out the call that completes an `MPI_Get`. Pins whose end no wrapper sees may last as long as the program.

## What was tried for CL31

A commit must tell a wait that passed no wrapper from one that was forgotten. Two ways were run on MPICH 5.0, MPICH 4.0 with UCX, and Open MPI 4.1.

| Way | Why not |
|---|---|
| Ask `MPI_Request_get_status` at the commit | The wait has freed the request. MPICH 5.0 then aborts with an internal error. |
| Give MPI a datatype of our own, whose attribute is deleted when MPI lets go of it | It tells for a receive on MPICH 5.0 and Open MPI. MPICH 4.0 lets go at once, and so do all three for a file. A reduction needs its own datatype, and a persistent request keeps it. Nothing says that MPI lets go only after the last byte, so a refusal could become half a message. |

A proxy that waits when MPI calls it back cannot tell `MPI_Test` from `MPI_Wait`, so it would hang programs that poll. What would end the issue on AArch64 is the jumps of CL18 in its instructions, which takes such a machine to test.
