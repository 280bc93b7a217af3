# DS27: An export that was killed between its renames hid the old store

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**Seen.** The name was gone, and the old store lay in a hidden folder that looked like rubbish.

**Cause.** A folder was replaced in two renames.

**Fix.** A store is swapped in one step, with `RENAME_EXCHANGE`. No call renames several files at once, and NFS and Lustre cannot
swap. There the old files wait in a visible folder, `FILE.replaced-*`. File 0 of a series leaves first and arrives last, so a
series that has it is whole, and never a mixture.

**Tests.** `test_files.py`: `a_store_keeps_its_name_*`, `a_series_whose_export_is_killed_*`.

**Cost.** None.
