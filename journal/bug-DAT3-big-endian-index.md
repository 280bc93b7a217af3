# DAT3: a big-endian index was refused

**Found by** an independent tester (a model).

**How it showed.** `write_dataset` raised "Big-endian buffer not supported". No release had it.

**Cause.** The fix of XR19 counted labels with `pandas.unique`.

**Fix.** It counts them in a set.

**Tests.** `tests/datasets/test_changed_values.py`: `an_index_may_have_either_byte_order`.

**Cost.** None.
