# DS82: a snapshot or a backup lost a colleague's variable to what they did later

**How it showed.** A member made `d/salt` with no note, and the owner took a snapshot. The member left the group and set an attribute of the live array. The snapshot then opened without `salt`, with a warning.
And once they had made any change outside the group, the owner's `restore_backup` left `salt` out, although the live dataset and the backup had it.

**Found by** an independent tester of [DS47](bug-DS47-colleague-with-no-note.md)'s fix.

**Cause.** The directory judged a snapshot's array by the live array's last change, and a backup's by its owner's latest.

**Fix.** The question carries the snapshot's version, and it is enough that the owner was in the group then: all that the snapshot shows of the array was done by that time. A backup's manifest notes, under `member_of`,
the shared groups that each array's owner counted as in when it was made. A restore goes by that too, in any pool. Neither takes an array that was made, moved in or given attributes after its owner had left.

**Tests.** In `tests/regressions/test_strangers.py`, `a_snapshot_keeps_the_variable_*`, `a_backup_keeps_the_variable_*` and `no_snapshot_or_backup_takes_*`. In the directory, `a_users_groups_are_recorded_*`.

**Cost.** One more field in a question of protocol 5, and an optional key in the manifest, which older backups lack. Under each top-level name with several owners, a backup asks one question for each shared group and each 1,024 arrays.

## What is left

A snapshot that was taken *after* the pool saw the colleague outside the group still loses their variable once the live array gets another name, attributes or permissions. The snapshot's version is then too late,
and the directory has only the array's last change. What it knows is the same as if they had moved the array in after leaving and changed it again later, which must not count. It can be mended:
a snapshot would have to keep each array's last change, which alters the format and what a snapshot is charged. That was not tried. `a_snapshot_from_after_one_has_left_*` is expected to fail.

## The colleague's own view, and a third reader's

The tester also saw that a colleague with no note gets only their own variable, with a warning, and that a third reader gets `PermissionDenied`. Both follow [the rule](../docs/security.md#whose-arrays-are-a-dataset), and must stay.
The colleague has shared nothing and joined nothing. The pool sees the same calls when `d/salt` is a private dataset, and another member of the group plants `d/temp` and shares it. Taking it would give that stranger's values,
and [who came first does not tell](who-came-first.md). Both can say `owners=`, and it ends for all once the colleague shares their array with the group. `a_member_cannot_plant_values_*` holds all this.
