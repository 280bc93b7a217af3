# DAT10: a restore trusted a former owner

**Found by** an independent tester (a model).

**How it showed.** After a `chown` and a move, the former owner made an array of the old name. An operator's restore gave her the private values.

**Cause.** A copy took the permissions of a namesake that had either the saved owner or the present one.

**Fix.** Only the present owner's namesake counts, or the caller's.

**Tests.** `tests/security/test_replaced_arrays.py`, the test that names DAT10.

**Cost.** None.
