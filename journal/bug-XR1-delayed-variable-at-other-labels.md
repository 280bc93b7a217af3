# XR1: a delayed new variable landed at other labels

**Found by** an independent tester (a model).

**How it showed.** The latitudes were reversed between the call and `compute()`. The new variable was stored upside down.

**Cause.** The labels were checked only if someone had written the new variable.

**Fix.** The first and the last task always check them.

**Tests.** `tests/datasets/test_crossed_meanings.py`: `a_delayed_variable_that_nobody_has_written_*`.

**Cost.** Correcting a coordinate before `compute()` refuses the write.
