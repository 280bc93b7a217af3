# OPR4: `status` says `healthy` while other files fill the drives (open)

**Found by** an independent tester (a model).

**How it shows.** Other programs' files leave 20 MB on three nodes of five. Large writes get `NoSpace`, `status` names nothing, and `SaltpanFlashNearlyFull` sees an almost empty pool.

**Cause.** A node reports the capacity that it was given, whatever its file systems have free, and nothing counts the writes that they turn down.

**Why it is open.** No fix has been tried. It needs no new format: the store could count those refusals, and `status` name the nodes.

**Test.** `limits/test_limits_by_default.py::status_says_that_other_files_have_filled_the_drives` is expected to fail.
