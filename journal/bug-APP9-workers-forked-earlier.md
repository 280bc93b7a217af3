# APP9: a worker that was forked in one step was refused in the next

**Found by** an independent tester (a model).

**How it showed.** Its proper part raised `NotRepeatable`.

**Cause.** It kept the first step's batch.

**Fix.** That of [APP3](bug-APP3-spawned-workers.md).

**Tests.** `jobs/test_workers.py`.

**Cost.** No more.
