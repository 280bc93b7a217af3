# XR17: units that were bytes or numbers were not compared

**Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it.

**How it showed.** Values in `b"%"` were appended to a variable in `"1"`.

**Cause.** The comparison needed two strings.

**Fix.** `_cf.conflict` gives each attribute one spelling first.

**Tests.** `tests/datasets/test_meanings.py`: `added_values_need_the_meaning_*`.

**Cost.** None.
