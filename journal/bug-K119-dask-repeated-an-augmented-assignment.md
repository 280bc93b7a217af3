# K119: Dask repeated `array[...] += 1`

**Found by** an independent tester (a model).

**How it showed.** A task's worker was killed after its commit, and the rerun added 1 again.

**Cause.** To the pool it was a read and an assignment, which the scheduler's record leaves out.

**Fix.** In a Dask task, `__setitem__` looks at its caller's instruction. An augmented assignment is recorded as an update is, so its rerun raises.

**Still open.** `a[:] = a[:] + 1` makes the calls of a task that loads its checkpoint, works, and saves it, which is the right way to survive a rerun. A key from a clock makes those of a rerun that skips what is stored and gives the rest new keys. Refusing either refuses that correct program, and an assignment has no argument by which it could say which it is.

**Tests.** `tests/datasets/test_rerun_tasks.py`: the kind `augmented`, and an expected failure for the rest.
