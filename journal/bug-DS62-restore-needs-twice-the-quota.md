# DS62: a user past half their quota could not restore a snapshot

**How it showed.** A user with a quota of 12 MiB had an array of 8 MiB. `restore --snapshot` raised `NoSpace`, "this adds 8 MiB", although it copies nothing. Nothing was changed.

**Found by** an independent tester of the operator's tools.

**Cause.** A restore builds hidden arrays that share the snapshot's bytes, and then renames them all at once. Each was charged whole, while the array that it was to replace was still charged. The directory does not learn which that is until the rename.

**Fix.** The quota is checked at the rename (`commands/restores.rs`).

- A hidden array may share a named snapshot's bytes beyond its owner's quota, while all their arrays stay within twice that. The directory notes it as *overdrawn*.
- It cannot be written while its owner is over their quota. Otherwise they could keep it hidden and fill it with new bytes, since an overwrite is never refused.
- It leaves its hidden name if the rename replaces as many bytes, or if the rest fits. Bytes that the owner's snapshot already pays for, as after a delete or a truncation, count once.

No other dataset write has overdrawn arrays, so none is refused at its end.

**Tests.** `a_user_past_half_their_quota_*` and `a_dataset_that_nearly_fills_a_quota_*` in `tests/restores/test_restores.py`. In the directory's `shares.rs`, `a_restore_that_is_over_a_quota_*`, `a_deleted_array_is_restored_once_*` and `only_a_snapshot_is_restored_*`.

**Cost.** A table in format 7; older entries replay as they did. While the restore runs, the user's other writes that add bytes are refused, even if the restore is refused in the end.
Afterwards the snapshot is charged in full beside the restored arrays, as after an operator's restore. If that is over the quota, they can overwrite and restore, but add nothing until they delete the snapshot or other arrays.
