# DS82: a snapshot or a backup lost a colleague's variable to what they did later

**How it showed.** A member made `d/salt` with no note, and the owner took a snapshot. The member left the group and set an attribute of the live array. The snapshot then opened without `salt`, with a warning.
And once they had made any change outside the group, the owner's `restore_backup` left `salt` out, although the live dataset and the backup had it.

**Found by** an independent tester of [DS47](bug-DS47-colleague-with-no-note.md)'s fix.

**Cause.** The directory judged a snapshot's array by the live array's last change, and a backup's by its owner's latest.

**Fix.** The question carries the snapshot's version, and it is enough that the owner was in the group then: all that the snapshot shows of the array was done by that time. A backup's manifest notes, under `member_of`,
the shared groups that each array's owner counted as in when it was made. A restore goes by that too, in any pool. Neither takes an array that was made, moved in or given attributes after its owner had left.

**Tests.** In `tests/security/test_strangers.py`, `a_snapshot_keeps_the_variable_*`, `a_backup_keeps_the_variable_*` and `no_snapshot_or_backup_takes_*`. In the directory, `a_users_groups_are_recorded_*`.

**Cost.** One more field in a question of protocol 5, and an optional key in the manifest, which older backups lack. Under each top-level name with several owners, a backup asks one question for each shared group and each 1,024 arrays.

## A snapshot from after they had left

That fix left one case. A snapshot that was taken *after* the pool saw the colleague outside the group still lost their variable once the live array got another name, attributes or permissions.
The snapshot's version was then too late, and the directory had only the array's last change.

**Fix.** When an array is changed, and its owner has left a group since its last change, the directory keeps the version of that last change (`groups.rs`). Any version from before the new change is judged by it.
It is kept with the array, not with the snapshot, because `pool.snapshot()` has no record in the directory and had the same fault. It goes with the array's last version. An array has at most one for each of its owner's groups.

**Tests.** `a_snapshot_from_after_one_has_left_*`, for named and unnamed snapshots. In the directory, `an_old_version_is_judged_by_the_last_change_that_it_shows`. `test_old_formats.py` has a pool of format 6 that was killed at work.

**Cost.** Format 7 and protocol 6, so all nodes are stopped and started together. Entries of format 6 have a mark, and replay under `replays_format_6`. Each kept change costs the array's owner 160 bytes of the directory.
What format 6 had already forgotten cannot be brought back: if the live array was changed before the upgrade, open such a snapshot with `owners=`.

## The colleague's own view, and a third reader's

The tester also saw that a colleague with no note gets only their own variable, with a warning, and that a third reader gets `PermissionDenied`. Both follow [the rule](../docs/security.md#permissions), and must stay.
The colleague has shared nothing and joined nothing. The pool sees the same calls when `d/salt` is a private dataset, and another member of the group plants `d/temp` and shares it. Taking it would give that stranger's values,
and [who came first does not tell](who-came-first.md). Both can say `owners=`, and it ends for all once the colleague shares their array with the group. `a_member_cannot_plant_values_*` holds all this.
