# FLT12: times with a scale and no offset were rounded

**Found by** an independent tester (a model).

**How it showed.** `int32` seconds with a `float32` scale were read up to 64 s off.

**Cause.** The fix of K126 widened the scale only beside an offset.

**Fix.** It does so always.

**Tests.** `tests/archives/test_decoding.py`.
