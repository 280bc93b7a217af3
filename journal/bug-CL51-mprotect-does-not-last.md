# CL51: with userfaultfd, `mprotect` on a spill succeeded and did not last (partly fixed)

**How it showed.** A program made a spill of 400 MiB read-only, to learn from SIGSEGV which pages it changed. It heard of 7 stores out of 400. Another had guard pages in a spill, forked, and got SIGSEGV.

**Found by** a test of [CL47](bug-CL47-mprotect-opens-zeros.md)'s fix.

**Cause.** The pager maps each block with its span's rights, and reads a piece in place to save it. It knows nothing of the rights that the program has set.

**Fix.**

- CL47's wrapper refuses the call with `EACCES` under every mechanism (`preload/advice.rs`).
- When a program connects, its `mprotect`, `pkey_mprotect` and `syscall` are led to the wrappers, with or without `saltpan exec`, and on machines with RDMA too. So are later lookups in the C library itself, as by `ctypes.CDLL("libc.so.6")`.
  A reference that is bound to another library's wrapper, such as a sanitizer's, is left alone.
- A protection holds until the pager replaces that mapping. So before it does, and before it saves a piece or lets a fork go on, it asks the kernel for the rights there (`client/trap/protection.rs`).
  If the program has taken some away, it is stopped with the remedy. That covers any call, even a system call instruction of the program's own, but needs `PROCMAP_QUERY`, of Linux 6.11.

**What is left** needs a call that passes no wrapper: such an instruction, an address from before the program connected, or another library's wrapper that has one. The values stay right, but the protection is lost:

- before Linux 6.11, or without `/proc`;
- with faults by signal, for `PROT_NONE`, which is how the pager itself marks what is absent, and for a part that is a private copy;
- if the call falls in the microseconds between the question and the new mapping, and touches nothing else ([CL71](bug-CL71-mprotect-during-an-eviction.md));
- for a protection key, which the kernel's answer leaves out.

| Way | Built | Why it was not kept |
|---|---|---|
| On older kernels, read the text of `/proc/self/maps` | A small C program | It took 0.2 ms with 500 mappings and 2.7 ms with 5,000, against 6 µs for the query. That would be paid for every block that comes or goes. To read it only now and then would miss what was replaced in between. |
| Probe with `MADV_POPULATE_WRITE` | A small C program | It does fail on a read-only page, but only after it has filled every page before that one. An absent part must not be filled, and the pager would wait for itself. |
| Give the new mapping the program's rights | No | It needs the same query. A program that tracks its stores changes rights all the time, so it would often meet the gap after the question, with no warning. |
| Catch the call, or make it fail | For `madvise` | The kernel does not report `mprotect` to a userfaultfd, and `mseal` stops the pager's own calls. Syscall user dispatch, seccomp and `ptrace` [harm ordinary programs](dropped-pages.md). |

**Tests.** `test_mprotect_says_if_it_has_not_protected_a_spill`, `test_mprotect_says_if_it_has_not_protected_a_view_without_exec`, `test_a_spill_that_mprotect_has_made_read_only_reports_every_store`, and
`test_mprotect_behind_the_librarys_back_lasts_or_stops_the_program`, whose cases `tracking-user-old`, `guard-signal-new`, `after-user-new` and `after-signal-new` are what is left. The older kernel is simulated.

**Cost.** A program that makes a spilled table read-only just to be safe, and stops if that fails or passes the wrappers by, used to run. It must now take that table from `mmap`.
Each run of blocks that is mapped or unmapped, and each run of pieces that is saved, takes at least three more system calls: about 6 µs on a busy machine. Three of the C library's symbols are rewritten in every program that connects.

## Why the rest stays open

Spills now [keep their protections](one-mapping.md). What is left is a bare `mprotect` on a view, which changes no value: `test_a_views_protection_lasts_or_is_refused`.
It cannot be made to last, since [no call replaces a mapping and keeps its rights](bug-CL71-mprotect-during-an-eviction.md), short of copying every block of every view as spills do. Only seccomp can make it fail.
[CL20's filter](bug-CL20-bare-drops.md) was weighed for that, and not extended. Every program with a view would take `no_new_privs`, so that `sudo` and `fusermount` would fail in its
children. And a view may take 85 TiB, so the zone would be two thirds of all addresses, in which no descendant could call `mprotect`.
