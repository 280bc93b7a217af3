# BAK2: a partly written array came back at its full size (open for scattered writes)

**Found by** an independent tester (a model).

**How it showed.** A strip of 0.3 MiB came back as 30.5 MiB, beyond its owner's quota.

**Cause.** A restore passed over a slab of 4 MiB only if all of it was the fill value.

**Fix.** It writes only the boxes of a slab that differ from the fill value, if there are at most 16, or else the one box around them (`housekeeping/_boxes.py`). That works for backups that exist.

**Tests.** The first two of `tests/restores/test_room_to_restore.py`.

**Cost.** One more pass over each slab in memory. A field that was written whole, but is the fill value in large regions, comes back as tiles, with more entries in the directory.

## What is left

A backup does not say which elements were written. Cutting out every run of the fill value would turn a masked field into millions of entries, and fill the directory instead. So writes with steps need a change of the backup's format.
