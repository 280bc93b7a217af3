# XR46: a deque, an attribute or a fill value stored what was under a mask

**Found by** an independent tester (a model), as a lead. Another showed it, as USE2.

**How it showed.** A deque of masked rows was assigned with its hidden values. `attrs["max"] = np.ma.masked` stored 0.

**Cause.** Masks were looked for only in lists and tuples, and only in assignments.

**Fix.** Every sequence is searched. An attribute or a fill value with masked elements raises `ValueError`.

**Tests.** `tests/transactions/test_assignments.py`: `a_masked_value_never_reads_*[*deque]` and `an_attribute_or_a_fill_value_*`.

**Cost.** That refusal.

## Leads beside it that are no bug

| Lead | Evidence |
|---|---|
| A list of netCDF4 variables loses their masks | It raises `TypeError`, in NumPy's own conversion. |
| After a mount is killed, `np.fromfile` with no `count` gives zeros | The mount fails the read, `np.load` raises, and with a `count` the result is empty. Without one, NumPy 2.4.6 returns its uninitialised buffer. It does the same for an ordinary file whose read fails, as an unaligned one does under `O_DIRECT`. The mount's manual says so. |
