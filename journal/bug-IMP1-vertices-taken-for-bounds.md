# IMP1: a coordinate `bnds` was taken for bounds

**Found by** an independent tester (a model), who read the fix of KN3.

**How it showed.** Sound files with different time units were refused.

**Cause.** That fix went by the name and the length alone.

**Fix.** A dimension's own coordinate is no bounds, and a time that has bounds needs no others.

**Test.** `tests/transfer/test_numbered_vertices.py`.
