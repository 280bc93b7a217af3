# IMP7: the search for a repeat read a sparse series once for each step

**Found by** an independent tester (a model), who read the fix of BAK4.

**How it showed.** An empty step took 21 s to append to 2,000, and a dense one 0.2 s. That fix caused it.

**Cause.** Each stored step differed in an element of its own, whose series ruled out no other step.

**Fix.** After eight series, the whole box that differed is compared with every stored step, in one pass.

**Test.** `tests/transfer/test_sparse_appends.py`.

This code has since been replaced by [one key for each dimension](one-key-for-each-dimension.md).
