# XR40: with `decode_coords="all"`, bounds in plain days were not known as bounds

**Found by** an independent tester (a model), as a lead.

**How it showed.** Appending MOM's files raised "encoded with another units".

**Cause.** That option moves `bounds` from the attributes to the encoding.

**Fix.** `_time_bounds` looks in both, as the other checks do.

**Tests.** `tests/datasets/test_ordinary_calls.py`.

**Cost.** None.
