# XR41: a write that crossed `mode="w"` raised `NotFound`

**Found by** an independent tester (a model), as a lead.

**How it showed.** The guide promises `Refused`, after which a program writes again.

**Cause.** The error of the array that was gone was passed on.

**Fix.** While a write is planned and committed, `NotFound` becomes `Refused` if one of the dataset's arrays is gone. An input's own `NotFound` stays.

**Tests.** `tests/datasets/test_ordinary_calls.py`.

**Cost.** None.
