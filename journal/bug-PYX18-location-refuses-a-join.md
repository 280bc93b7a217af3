# PYX18: stations' files were not joined if their `location` differed

**Found by** an independent tester (a model).

**How it showed.** The refusal advised calling all the stations Bergen. No release had this.

**Cause.** UGRID's `location` counted as a meaning everywhere.

**Fix.** It counts only beside `mesh`.

**Test.** `transfer/test_station_locations.py`.
