# CL7: one thread's `a[:, ::2]` got the program or the node killed

**Found by** the independent review of `817c83f`.

It is [SEC5](bug-SEC5-steps-through-tiles.md), met by accident: the node listed every selected byte of a block in 32 bytes. That file has the fix and its cost.

**Test.** `test_a_read_with_a_step_gets_nobody_killed`.
