# ST4: an extent that could not be placed killed its program

**Found by** the independent review of `817c83f`.

**How it showed.** On full flash, or with one of three nodes down, `y[:] = ...; y += 1` on a view beyond memory ended in SIGBUS.

**Cause.** The node dropped the extent's bytes, although it had acknowledged their stores.

**Fix and cost.** They go to its own flash, or back to the program: see [CL2](bug-CL2-doomed-writers.md).

**Test.** `test_a_view_whose_writes_cannot_be_placed_raises_and_does_not_kill_its_program`.
