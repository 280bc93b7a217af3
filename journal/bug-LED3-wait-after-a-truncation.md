# LED3: `wait_for_change` raised `IndexError` when a truncation removed its row

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** A wait for row 7 raised when the array was cut to five rows. One for `7:8` returned.

**Cause.** The index was resolved in the new shape before the length was looked at.

**Fix.** An index that does not fit an array which has been shortened since counts as changed.

**Test.** In `transactions/test_needless_refusals.py`.

**Cost.** None.
