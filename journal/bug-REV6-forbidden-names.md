# REV6: one name that netCDF forbids spoiled a whole file

**Found by** an independent tester (a model).

**How it showed.** With an attribute `%cover`, or a decomposed accent, `nccopy` failed on a mounted or classic file.

**Cause.** Only a name's length, slashes and NULs were checked.

**Fix.** `is_name` has all of libnetcdf's rule, composed form included. A mount leaves such a thing out and names it. An export refuses it.

**Tests.** `tests/transfer/test_forbidden_names.py`.

**Cost.** The crate `unicode-normalization`. A variable with such a name is only in its `.npy` file.
