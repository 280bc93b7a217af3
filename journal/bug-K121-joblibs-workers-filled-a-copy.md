# K121: joblib's workers filled a copy of a write view

**Found by** an independent tester (a model).

**How it showed.** With `mmap_mode="r+"` the workers wrote to joblib's temporary file, and the fill value was committed.

**Cause.** joblib's reducer copies large arrays to files by itself, and never asks NumPy to pickle them.

**Fix.** The reducer is wrapped, so that a write view is pickled, and arrives read-only, unless the files would be read-only anyway.

**Still open.** Compiled code that ignores the read-only flag, and Dask's `from_array`, change a copy and make no call. The parent makes those of a program that only lets workers read its view. A plain `ndarray` loses the values in the same way.

**Tests.** `tests/views/test_sent_views.py`: the way `joblib, r+`, and an expected failure for the rest.
