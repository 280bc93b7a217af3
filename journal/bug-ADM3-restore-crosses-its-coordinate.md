# ADM3: a restore crossed a write to its coordinate

**Found by** an independent tester (a model).

**How it showed.** A transaction reversed `lat` and `temp` while `temp` was restored. Both succeeded.

**Cause.** Only the entry of a coordinate that stayed was a condition.

**Fix.** It must be neither overwritten nor truncated. Appends still pass.

**Tests.** `tests/restores/test_restored_coordinates.py`: `a_coordinate_that_stays_must_keep_*`.

**Cost.** None.
