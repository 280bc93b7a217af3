# Crashes of programs that stay open

What is known of each, and what a fix would take. "Reasoned" means that nothing was built.

| Id | What was done | Why it is open |
|---|---|---|
| KN13 | Thirty programs in a row were killed for memory on one stand-in, on Linux 7.3, and the node lived. That is `test_a_node_outlives_programs_that_are_killed_for_memory`. | It has shown only on Linux 6.18. A program already has the highest `oom_score_adj`, and only a privileged user can make a node immune. |
| KN15 | Reproduced. With the governor stopped for 1.5 s, 96 MiB in arrays of 32 KiB got a program killed, and one array of 96 MiB did not: `test_allocations_on_a_full_cache_wait_for_a_late_governor`. | Reasoned. Any small `malloc` would have to be able to wait for the node, under whatever lock its caller holds. Python's own objects and copies on write pass no `malloc` at all. |
| KN16 | Reproduced, for a spill in a file: `test_a_child_inherits_a_spill_that_the_flash_turned_down`. | Reasoned. To copy the file at each fork would fill the disk under a pool of workers. To share it needs copy-on-write in `pager/overflow.rs`, a way to learn that the child has gone, and a new call, since the node refuses to fork a range whose bytes it has given back. |
| CL45 | Nine writes of 400 MiB on a stand-in of 256 MiB, as rows, as one append and from ordinary memory, were not killed. | Many small writes of a view now start writeback. Saltpan's code does not run during the other kinds. |
| CL26, K12, CL31 | Nothing new. | See [CL26](bug-CL26-child-lacks-a-late-spill.md), [heap-claims](heap-claims.md) and [CL21](bug-CL21-code-that-stays.md) for the attempts. |

## Two leads about very many views

**Opening 10,000 paged views seemed to hang.** It is slow, and grows with the square of their number. On a busy machine 2,500 views of 3 MB took 9.4 CPU-seconds, and 10,000 had not opened after 20 s, by when the pager was still running.
A profile had `Server::step`, `Allowance::update` and `Server::load` at the top, each of which walks every view at every event. The cure is to keep running sums, which is work on speed.

**A stand-in refuses 16,000 ranges.** That is the user's share of a node of 256 MiB, which [the security model](../docs/security.md#what-one-user-can-hold) states. The error names it, and nothing is lost.
