# ST7: `status` said `healthy` while a snapshot's bytes were lost

**Found by** the independent review of `817c83f`.

**How it showed.** After three losses the ranges were overwritten. `status` said `healthy`, the sign to discard old disks, and the snapshot raised `RangeLost`.

**Cause.** Lost bytes were looked for only in the newest version of arrays that still exist.

**Fix.** They are also looked for in every version that a snapshot, a reader or a batch keeps, of deleted arrays too. `lost_versions` lists those with their
keepers. `lost_bytes` counts, for each array, the version that has lost the most, so the health and the alert follow. Readers count from the collection that first
finds them keeping the version, a few heartbeats after the overwrite. A search that runs out of steps reports a loss, and never none.

**Tests.** `test_storage.py::status_is_not_healthy_while_bytes_of_a_snapshot_are_lost`,
`directory::lost_bytes_of_old_versions_are_reported_with_their_keepers_until_those_let_go`.

**Cost.** One more field in the status. While data is lost, a status takes up to half as many steps again. A snapshot of a lost scratch array keeps the pool at `data lost` until it is deleted.
