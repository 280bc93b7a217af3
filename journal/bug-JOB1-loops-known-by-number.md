# JOB1: a skipped set-up loop ended the main loop

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** With `if "u" not in pool:` round `once()`, a job made 10 of 30 sweeps after a crash, and was reported as finished.

**Cause.** A loop was known only by its number, and an exit that never reached the checkpoint's loop counted as success.

**Fix.** Each rank commits a digest of each loop's place, its length, and the items of the `for` statements around it (`team/trail.rs`). A restart that differs is refused, and a process that exits before it has resumed fails.

**Cost.** Up to 330 bytes a rank in each checkpoint. A stopped job's loop can no longer be made longer. A `while` that repeats one loop for other data is not told apart.

**Tests.** `test_a_restart_must_enter_the_same_loops`.
