# PRG11: a rank's workers escaped its rules (partly open)

**Found by** an independent tester (a model).

**How it showed.** The update of a child that a step started with `&` was made twice after a restart. A value that a worker read before the loop was the later one.

**Cause.** A process found [its rank](bug-APP3-spawned-workers.md) through its parents, and that child's had gone. A worker's notes of its reads stay in its own process.

**Fix.** A process also asks the one whose log of files it inherited, if both are in one session.

**Test.** `test_a_worker_whose_parent_has_gone_follows_the_rules`.

**What is left.** Reads need a way back to the rank, which has not been written. A worker's write before the first loop (APP3) is documented as made again, and refusing it would break jobs that stage their input so.
Each has a marked test in `jobs/test_workers.py`.
