# XR7: a leftover `scale_factor=1` rounded to whole numbers

**Found by** an independent tester (a model).

**How it showed.** The means 0.25 and 0.75 of a mask were stored as 0 and 1.

**Cause.** Any packing attribute allowed an error of half a step.

**Fix.** A codec knows where its encoding came from. A leftover packing that holds only whole numbers, and a stored one that does nothing, allow no rounding.

**Tests.** `tests/datasets/test_changed_values.py`: `a_leftover_packing_*`, `an_idle_packing_*`.

**Cost.** Such writes raise.
