# PYX10: classic and mounted files dropped a `_FillValue`

**Found by** an independent tester (a model).

**How it showed.** Gaps read as values, for 255 on `_Unsigned` bytes, and for a float's fill that was given as text.

**Cause.** The classic layout kept a fill only if it fits the stored type as it is.

**Fix.** It also takes the other sign, and a float's text, as the Python readers do.

**Test.** `transfer/test_unsigned_fills.py`.
