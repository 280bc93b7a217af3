# AVT6: for a day after a rebuild, nothing named the store that it lacked

**Found by** an independent tester (a model).

**Cause.** While a recovery may lack commits no store is deleted, and the collector also skipped the report.

**Fix.** It reports a store that it would keep anyway at once.

**Test.** `archives/test_last_copies.py::avt6_a_store_that_a_rebuild_lacks_is_noted_while_the_hold_lasts`.
