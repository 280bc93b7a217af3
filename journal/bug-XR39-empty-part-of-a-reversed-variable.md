# XR39: an empty part of a reversed variable raised `IndexError`

**Found by** an independent tester (a model), as a lead.

**How it showed.** `v[::-1][5:]`, for three elements.

**Cause.** xarray joins the two into an empty slice that runs backwards, which it cannot read.

**Fix.** Empty slices are made plain after they are joined, as well as before.

**Tests.** `tests/datasets/test_ordinary_calls.py`.

**Cost.** None.
