# OTL7: a delayed write passed for made after a rollback

**Found by** an independent tester (a model).

**How it showed.** A delayed write was computed, its dataset was rolled back, and the same write was computed again. It returned, and stored nothing.

**Cause.** Its receipt knew nothing of the variables that it stood for. This is ADT1's fault, in the other kind of receipt.

**Fix.** A repeat that finds the receipt checks that each variable, or its rewrite by an append, is still there and has not been truncated since the call. Otherwise it raises, as the manual says. That is one more log entry, for repeats only.

**Tests.** `test_a_delayed_write_that_was_taken_back_does_not_pass_for_made` in `tests/datasets/test_repeats.py`.
