# PUB7: a step that was added to an export had zeros where it was not written

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** In a netCDF-4 export, unwritten cells of a new step read as 0, and not as missing.

**Cause.** Filling was off for every variable, so that none is written twice.

**Fix.** It is on for each variable with an unlimited dimension. Their chunks are written whole, so still once. Bytes with no `_FillValue` stay unfilled, or netCDF4 would mask their 255.

**Test.** `transfer/test_awkward_sources.py::test_a_step_that_is_added_to_an_export_is_filled`.
