# CL51: with userfaultfd, `mprotect` on a spill succeeded and did not last (partly fixed)

**How it showed.** A program made a spill of 400 MiB read-only, to learn from SIGSEGV which pages it changed. It heard of 7 stores out of 400. Another had guard pages in a spill, forked, and got SIGSEGV.

**Found by** a test of [CL47](bug-CL47-mprotect-opens-zeros.md)'s fix.

**Cause.** The pager maps each block with its span's rights, and reads a piece in place to save it. It knows nothing of the rights that the program has set.

**Fix.** CL47's wrapper refuses the call with `EACCES` under every mechanism (`preload/advice.rs`).

**What is left.** A call that passes no wrapper: any without `saltpan exec`, or a program's own system call instruction. The values stay right, but the protection is lost. The kernel does not report `mprotect` to a userfaultfd,
and `mseal` would stop the pager's own calls too. Wrapping it late would help, but would rewrite the C library's symbols in every program that has a view; that has not been tried.

**Tests.** `test_mprotect_says_if_it_has_not_protected_a_spill`, and `test_a_spill_that_mprotect_has_made_read_only_reports_every_store`, whose case `unwrapped` is what is left.

**Cost.** A program that makes a spilled table read-only just to be safe, and stops if that fails, used to run under `saltpan exec`. It must now take that table from `mmap`.
