# Pages of a spill that are dropped with the library unaware

`MADV_DONTNEED` on private memory gives zeros. A spill's bytes are in shared memory or at the node, and outlast its pages. So a call that passes no
wrapper left the old bytes (CL20). With userfaultfd on Linux 5.19 or later, the program now stops with the remedy before it can read them.

| Tried | Outcome |
|---|---|
| Lock the mapping, so that the call fails | It does, but a user may lock only 8 MiB. |
| Store zeros when the kernel reports the drop | The caller goes on as soon as the report is read, and found the old byte in 321 of 1,000 tries. Until it is read, it does not say which pages. |
| Stop the program, with the report unread | This works, and is `client/trap/drops.rs`. |
| Wrap more calls | This gives true zeros, by any mechanism. `saltpan exec` wraps `syscall` too. Without it, where the kernel reports no drops, both that and `madvise` are wrapped at the first view. |

Temporaries have two userfaultfds of their own. One catches their faults and reports drops of what is not a mapped block, among them the pager's own, which are
told apart by a list. The other has the mapped blocks, and any event on it stops the program.

**What is left of CL20.** With faults by signal, or on an older kernel, nothing reports a drop that passes no wrapper: a system call instruction of the program's own, and without
`saltpan exec` an address from before the first view, or any call on a machine with RDMA, where [a late wrapper](../crates/saltpan-preload/src/advice.rs) would blind registration caches.
An evicted part has no pages, so its drop changes nothing that the process could look at later. A marker in each page's table entry would show it, but
takes 2 MiB for each GiB, and a drop between looking at the markers and replacing them would still be lost. So only the call itself can be caught. A seccomp filter would see the call, but cannot be removed and
keeps every descendant from running `setuid` programs. A drop in the instant between mapping a block and registering it is missed too, as is one of
a part that is prefetched while the program is being stopped.

**Tests.** `test_old_bytes_are_never_read_from_pages_that_were_dropped`, `test_a_block_that_is_dropped_behind_the_librarys_back_keeps_no_old_bytes`, and for what is left
`test_a_programs_own_system_call_instruction_leaves_no_old_bytes`.

**Cost.** Two descriptors and two threads in each process that has views. Only temporaries are slower. In a small C program on a busy machine, mapping and filling 64 MiB
took 44 ms of processor time instead of 17, and dropping a piece 36 µs instead of 12. Their blocks are unmapped by one thread.
