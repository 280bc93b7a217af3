# LBL1: a stored text could not be split

**Found by** an independent tester (a model).

**How it showed.** `names[0].partition(b"-")` raised `TypeError`.

**Cause.** The fix of KN7 took it for NumPy's method.

**Fix.** That name no longer counts.

**Tests.** `tests/transactions/test_chained_assignment.py`: `a_stored_text_can_be_split`.

**Cost.** NumPy's `a[0].partition(1)` is not refused.
