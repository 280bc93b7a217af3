# LBL5: `_Unsigned` bytes took no masked values

**Found by** an independent tester (a model).

**How it showed.** Their `_FillValue` of 255 was refused.

**Cause.** The fix of PYX3 ignored `_Unsigned`.

**Fix.** A positive mark must then fit the unsigned type.

**Tests.** `tests/datasets/test_meanings.py`: `masked_unsigned_bytes_get_their_mark`.

**Cost.** None.
