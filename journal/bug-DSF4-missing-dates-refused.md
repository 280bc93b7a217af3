# DSF4: missing dates could not be appended to a time that names no calendar

**Found by** an independent tester (a model).

**How it showed.** An append raised `ValueError` if its dates, or those of one Dask chunk, were all `NaT`, or if one was before 1582.

**Cause.** The fix of PYX19 encoded every such time in the standard calendar, in which xarray refuses those `datetime64` values. A time that names that calendar refused the missing ones before, too.

**Fix.** `datetime64` values are counted in their own, proleptic calendar where that changes no count: if all are missing, or if no calendar is named and the reference date is after 1582. The result is still decoded and compared with what was given.

**Tests.** `tests/datasets/test_missing_dates.py`.

**Cost.** None. A missing date in a time since the year 1 is still refused, as before PYX19, because xarray does not read it back as missing.
