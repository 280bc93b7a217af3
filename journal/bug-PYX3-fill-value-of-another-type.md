# PYX3: masked values became numbers

**Found by** an independent tester (a model).

**How it showed.** In a `u1` array that was made `like=` a float one, they were stored as 0 or 25.

**Cause.** The attribute `_FillValue` was cast unchecked.

**Fix.** It must be an element of the array's type. Otherwise floats get NaN, and the others raise.

**Tests.** `tests/datasets/test_meanings.py`: `a_fill_value_of_another_type_*`.

**Cost.** A boolean array takes no masked values.
