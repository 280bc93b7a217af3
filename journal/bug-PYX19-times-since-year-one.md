# PYX19: dates were refused for a time since the year 1 with no calendar

**Found by** an independent tester (a model).

**How it showed.** Every append to NCEP's time raised.

**Cause.** With no calendar, xarray encodes in the proleptic Gregorian one and decodes in the standard one. They are two days apart in the year 1.

**Fix.** The codec encodes in the standard calendar, which is CF's default.

**Tests.** `tests/datasets/test_times_since_year_one.py`.

**Cost.** None.
