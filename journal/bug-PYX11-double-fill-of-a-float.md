# PYX11: a float32 variable with the `_FillValue` 1e20 could not follow itself

**Found by** an independent tester (a model).

**How it showed.** An append raised "encoded with another _FillValue".

**Cause.** The stored mark is read in its variable's type, and the given one was compared as a double.

**Fix.** Both are taken in their own variable's type.

**Tests.** `tests/datasets/test_double_fill_of_a_float.py`.

**Cost.** None.
