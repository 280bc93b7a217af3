# CL18: a wait through an address from before connecting left a spilled array's old values

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A program kept the address of `MPI_Wait`, connected, and then looked up `MPI_Irecv`. The message never reached its array.
`MPI_Start` likewise sent old bytes, and `MPI_Win_fence` lost those of a get.

**Cause.** Since [K5](bug-K5-mpi-through-dlsym.md), the later lookup finds a wrapper, which gives MPI a copy. The earlier address passed no wrapper, so the copy was not stored.

**Fix.** `preload/mpi/entries.rs` has MPI's own functions that start or complete an operation begin with a jump to their wrappers. The instructions that the jump
replaces are moved to a page nearby, through which the wrappers call. The jumps are written only when a copy first outlives its call. The wrappers have left those
bytes alone since connecting, so only a thread that bypasses them could be in the middle of one.

A function stays as it is on AArch64, where the process may not make memory executable, or if it begins with an instruction that `prologue.rs` does not know.
That was [CL21](bug-CL21-code-that-stays.md). MPICH 4.0 and 5.0 and Open MPI 4.1 have no such function on x86-64.

**Tests.** `test_a_wait_by_an_address_from_before_connecting_loses_no_message` and `test_early_addresses_start_and_complete_operations`.

**Cost.** A page of code, private copies of the pages of MPI's that are changed, and a search among about 60 addresses in every MPI call.
A debugger's breakpoint at the very start of such a function may be missed.
