# CL13: Records with their fields out of order were refused

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**Seen.** `pool.create` raised for `records[["y", "x"]].dtype`.

**Cause.** The description of a `.npy` file cannot express them.

**Fix.** Such a dtype is written as a dict with offsets. A backup's file has it as raw bytes, and the manifest has the dtype.

**Tests.** `test_files.py`: `records_may_have_their_fields_in_any_order`.

**Cost.** Older clients show such an array as raw bytes.
