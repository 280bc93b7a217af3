# XR46: a deque, an attribute or a fill value stored what was under a mask

**Found by** an independent tester (a model), as a lead. Another showed it, as USE2.

**How it showed.** A deque of masked rows was assigned with its hidden values. `attrs["max"] = np.ma.masked` stored 0.

**Cause.** Masks were looked for only in lists and tuples, and only in assignments.

**Fix.** Every sequence is searched. An attribute or a fill value with masked elements raises `ValueError`.

**Tests.** `tests/transactions/test_assignments.py`: `a_masked_value_never_reads_*[*deque]` and `an_attribute_or_a_fill_value_*`.

**Cost.** That refusal.

A list of netCDF4 variables loses no mask: it raises `TypeError`, in NumPy's own conversion.
