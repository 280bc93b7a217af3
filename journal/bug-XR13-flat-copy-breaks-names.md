# XR13: a flat copy broke a subgroup's `bounds` and `coordinates`

**Found by** an independent tester (a model).

**How it showed.** After `write_dataset(open_dataset(...))`, a subgroup's time bounds read as bare numbers.

**Cause.** The flat view put the group's path into dimensions and attributes. A write took it out of the dimensions only.

**Fix.** Both ways rename by `_cf.renamed`.

**Tests.** `tests/datasets/test_meanings.py`: `a_flat_copy_keeps_*`.

**Cost.** None. Copies that exist keep their wrong attributes.
