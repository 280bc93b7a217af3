# FLT10: a restore missed a ragged array's counts in the group above

**Found by** an independent tester (a model).

**How it showed.** A subgroup's samples were restored under the newer counts of its parent.

**Cause.** The fix of OTL8 looked for counts only in the variable's own group.

**Fix.** It looks in the groups above too.

**Tests.** `tests/restores/test_restored_meanings.py`.
