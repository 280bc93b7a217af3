# Pages of a spill that are dropped with the library unaware

`MADV_DONTNEED` on private memory gives zeros. A spill's bytes are in shared memory or at the node, and outlast its pages. So a call that passes no
wrapper left the old bytes (CL20). With userfaultfd, the program now stops with the remedy before it can read them. With faults by signal, the call fails if the user may lock any amount of memory, from Linux 5.18 on.

| Tried | Outcome |
|---|---|
| Lock the mapping, so that the call fails | It does, and is used with faults by signal if `ulimit -l` is unlimited, as RDMA wants it. Otherwise a user may lock only 8 MiB. It is not used before Linux 5.18, whose `munlock_vma_pages_range` visits every page of a locked range, present or not. An eviction replaces up to a GiB around its block, and 512 GiB in a spill of over a TiB. |
| Store zeros when the kernel reports the drop | The caller goes on as soon as the report is read, and found the old byte in 321 of 1,000 tries. Until it is read, it does not say which pages. |
| Stop the program, with the report unread | This works, and is `client/trap/drops.rs`. |
| Wrap more calls | This gives true zeros, by any mechanism. `saltpan exec` wraps `syscall` too. Without it, where the kernel reports no drops, both that and `madvise` are wrapped at the first view. |

Temporaries have two userfaultfds of their own. One catches their faults and reports drops of what is not a mapped block, among them the pager's own, which are
told apart by a list. The other has the mapped blocks, and any event on it stops the program. Before Linux 5.19 shared memory can be registered only for missing pages,
so there each block is first given all of its pages.

**What is left of CL20.** With faults by signal, and either a limit on locked memory or a kernel before 5.18, nothing reports a drop that passes no wrapper: a system call instruction of the program's own, and without
`saltpan exec` an address from before the first view, or any call on a machine with RDMA, where [a late wrapper](../crates/saltpan-preload/src/advice.rs) would blind registration caches.
Locking does not stop `MADV_DONTNEED_LOCKED`, or a drop after the program's own `munlock`; and a program that ignores the error finds the old bytes.
With userfaultfd, a drop in the instant between mapping a block and registering it is missed, as is one of a part that is prefetched while the program is being stopped.

A fix must catch the call, make it fail, or find its trace. Those that were built were small C programs, on Linux 7.3 and glibc 2.36.

| Way | Built | Why it was not kept |
|---|---|---|
| Catch it: syscall user dispatch | A preloaded library that turns it on in each thread and forked child, with the C library's code exempt. Its SIGSYS handler makes each call again, and `pthread_sigmask` cannot block that. | It catches the instruction, and `vfork`, `exec` and OpenMP work. But **it kills ordinary programs**, since the loader and the vDSO make system calls too, and only one range can be exempt: `clock()` in a handler with a full mask, `clock()` after resetting all handlers, and `dlopen` under a raw mask. Wrappers could save those under `saltpan exec` alone. `gdb` stops in `dlopen`. And it **still misses drops**: in a timer's thread, after a raw `clone`, which a handler cannot make, and through the C library's own `madvise`. `clock()` took 3.4 µs instead of 0.6. |
| Catch it: seccomp, `ptrace` | No | A filter cannot be removed, and keeps every descendant from running `setuid` programs. It would also refuse their own drops, at addresses where a spill once was. A tracer keeps debuggers out. |
| Make it fail: `mseal` | A sealed page | The drop fails, but so does every later `mprotect`. No block could be brought in. |
| Make it fail: unmap evicted parts | A span with a hole | The drop fails with `ENOMEM`. But the kernel may then give those addresses to any `mmap`, and the spill would show another allocation's bytes without a fault. Mapped blocks are not helped. |
| Find its trace: a marker in each page's table entry | 16 GiB of inaccessible zero pages | `mincore` shows the drop. But the tables took 32 MiB, which cannot be reclaimed, so a large spill would get its program killed. A mapped block refills its own entry at the next access, so every block would have to be a private copy too. |
| Let it work: private copies for all blocks | No | A drop would give true zeros in what is in memory, at the price of a copy each way. It would still be missed in what is evicted, and a program cannot tell which that is. |

**Tests.** `test_old_bytes_are_never_read_from_pages_that_were_dropped`, `test_a_block_that_is_dropped_behind_the_librarys_back_keeps_no_old_bytes`,
`test_a_drop_is_noticed_where_the_kernel_cannot_write_protect_shared_memory`, `test_a_drop_is_noticed_where_userfaultfd_has_no_user_mode`, `test_a_drop_is_refused_where_any_amount_of_memory_may_be_locked`,
`test_a_locked_spill_is_evicted_and_comes_back`, `test_a_spill_is_not_locked_where_unmapping_it_would_visit_every_page`, and for what is left
`test_a_programs_own_system_call_instruction_leaves_no_old_bytes`. Older kernels are simulated, and what they do with locks is known from their source alone.
The locks are real, but no more than 8 MiB were ever locked: the library is only told that there is no limit.

**Cost.** Two descriptors and two threads in each process that has views. Only temporaries are slower. In a small C program on a busy machine, mapping and filling 64 MiB
took 44 ms of processor time instead of 17, and dropping a piece 36 µs instead of 12. Their blocks are unmapped by one thread.
Before Linux 5.19 a block of a temporary takes three more system calls. There, and where temporaries are locked, it has all its pages at once; locked ones are never swapped, and are unmapped by one thread.
