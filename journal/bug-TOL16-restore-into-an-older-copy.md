# TOL16: a variable was restored under the labels of an older copy of its pool (partly open)

**Found by** an independent tester (a model).

**How it showed.** Its values read upside down.

**Cause.** A copy has the pool's id, so the backup's version was taken for one of its own.

**Fix.** A version that the pool has not reached proves nothing of its labels.

**Tests.** `tests/restores/test_restores_into_copies.py`.

**Cost.** None.

## What is left

Once the copy has passed that version by its own commits, the restore is accepted again; the case `caught up` is expected to fail. A backup of one variable would have to record checksums of its labels. That has not been tried.
