# FIL2: two versions of a mounted file had one date

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** After two commits within a second, xarray with Dask computed `after - before` as 0, and `cp -u` kept the old version.

**Cause.** The mtime was the second of the last write. A new attribute did not change it at all.

**Fix.** The microseconds come from the version of the last change. Nanoseconds would not do, since Python's dates are doubles. A version that would not be later than the last one shown is dated when the mount first sees it.

**Test.** `transfer/test_mount.py::test_each_version_of_a_file_has_a_later_date` and `test_dask_tells_two_versions_of_a_file_apart`.

**Cost.** The mount remembers a date for each path that it has shown. Two mounts can give one version different dates.
