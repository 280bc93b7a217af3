# K23: the Slurm hook replaced an operator's drain, and later resumed the machine

**Found by** an independent tester of the operator's tools, under a real Slurm.

**How it showed.** A node hung, and an operator drained its machine for a bad fan while the hook waited for it. The hook wrote its own reason over that. When the node answered again, it resumed the machine.

**Cause.** As in [K22](bug-K22-hook-writes-an-old-comment-back.md): the hook read the state, waited up to 20 s for `saltpan ping`, and acted on what it had read.

**Fix.** It asks Slurm after the ping.

**Test.** `the_hook_keeps_a_drain_that_is_ordered_during_its_ping` in `tests/operations/test_slurm.py`. The case that was reported was run again under Slurm.

**Cost.** None. Slurm has no conditional update, so a drain in the instant between the look and the write is still replaced.
