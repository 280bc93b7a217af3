# XR20: an object array with a gap rounded its integers

**Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it.

**How it showed.** `[2**53 + 1, nan]` was stored as `2**53`.

**Cause.** It became floats before the codec saw it. NumPy's integers were also compared as floats.

**Fix.** The floats are compared with Python's integers, which is exact.

**Tests.** `tests/datasets/test_changed_values.py`: `the_integers_of_an_object_array_*`.

**Cost.** Such writes raise.
