# TOL12: a job could not go on after its step was undone

**Found by** an independent tester (a model).

**How it showed.** After `doubts undo`, `saltpan run --name` raised `NotRepeatable`.

**Cause.** An undo gives an array a new id, which the restart took for a restore.

**Fix.** An array whose bytes last changed in the same log entry as the checkpoint's matches it, whatever its id.

**Cost.** None.

**Tests.** `jobs/test_undone_steps.py`.
