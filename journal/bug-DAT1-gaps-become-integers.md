# DAT1: a gap of a pandas column was stored as an integer

**Found by** an independent tester (a model).

**How it showed.** `a[:] = series` stored -2147483648, where NumPy raises. No release had it.

**Cause.** The fix of XR16 converted values without the array's type, to see their masks.

**Fix.** They are converted with it, and a list's elements are left alone unless they are masked.

**Tests.** `tests/transactions/test_assignments.py`: `a_gap_is_not_stored_as_an_integer`.

**Cost.** None.
