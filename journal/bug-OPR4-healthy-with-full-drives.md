# OPR4: `status` said `healthy` while other files filled the drives

**Found by** an independent tester (a model).

**How it shows.** Other programs' files leave 20 MB on three nodes of five. Large writes get `NoSpace`, `status` names nothing, and `SaltpanFlashNearlyFull` sees an almost empty pool.

**Cause.** A node reports the capacity that it was given, whatever its file systems have free, and nothing counts the writes that they turn down.

**Fix.** Each second a node compares the room that it offers with what its file systems and its own files have left. The difference is `flash_missing_bytes`, and a tenth of the capacity fires `SaltpanFlashTaken`.
`status` has a problem once, besides, the real room is under a twentieth of the capacity, or 1 GiB. It does not say so earlier, because stand-ins share a disk with everything else, and writes still fit.

Counting the refused writes was the other option. It says nothing before the first failure, and nothing of when the room is back.

**Test.** `limits/test_limits_by_default.py::status_says_that_other_files_have_filled_the_drives`.
