# OTL10: a restore missed coordinates that are named by a path

**Found by** an independent tester (a model).

**How it showed.** A variable with `coordinates = "/grid/lat"` was restored under newer latitudes.

**Cause.** Labels were looked up only as plain names, and only in the groups above a variable.

**Fix.** A label may be a path. Variables that name one are checked wherever it leads.

**Tests.** `tests/restores/test_restored_meanings.py`.
