# Restoring groups

Until 0.2 every variable carried a copy of its group's attributes. A restore had to work out whose copies counted, and whether it was of a whole dataset, from names, depths and
who trusted whom. Each fix bred another bug: DS99, DS104, DS116, DS118, DS131, DS132, DS140 and DS144 to DS147. Now a group is a record, and a snapshot or a backup has exactly the groups
that it was taken of. So the rule is one line: restoring a group brings back its attributes, and restoring an array never touches its group.

## How a hidden tree gets its names

A restore builds all that it brings back under a stage, with the final names, and then makes one revision. What the snapshot lacks must stay.

| Option | Why not |
|---|---|
| Name each array in the revision, as before | About 43,000 fitted in a log entry (DS97). |
| An edit in the directory that lays one tree over another | The message is small, but the work still grows with the arrays, and the state machine gains a second kind of rename. |
| Always swap: move what stays into the hidden group, and let that replace the live one | Every restore would give groups new ids, which ends their locks and handles. It would depend on the whole subtree being unchanged. A user could not restore into a group that is not theirs, such as a shared folder. |
| **Move children one by one, and swap only beyond about 4,000 names** | Chosen. A group is swapped if that takes fewer names, and the restorer could make one with the same permissions. |

Measured once, on one stand-in with 4 GiB and four cores of a busy machine, from a backup of empty arrays. The commit's time includes encoding its request.

| Arrays | Under free names: all, and the commit | In place |
|---|---|---|
| 80,000 in 1,600 groups | 17 s, 0.03 s | 27 s, 0.57 s |
| 200,000 in one group | 50 s, 0.009 s | `NoSpace`: the directory's memory must hold the old and the new |
| 70,000 at the top | 19 s, 1.0 s | 34 s, 2.2 s |
| 10,000 at the top, with names of 512 bytes | 2.8 s, 0.34 s | 3.4 s, 0.70 s |

The root cannot be swapped, so each of its children is still named. Beyond about 80,000 of those a restore raises before it copies.

A variable that was deleted and restored would go last in its dataset. Deleting the others and adding all in order did not help, because what takes a name that the same revision has deleted
gets its position. So the restored arrays of such a group leave it again and come back in their saved order, all in the one revision.

## Attributes that are not guessed

An older release did not record whether it had saved a group or the group's only child. The converter marks that record uncertain. If its attributes differ from the present ones, a restore raises
until it is told `saved` or `present`. If the group is gone, or they are the same, there is nothing to choose.

A restore that replaces nothing, such as one from a backup without `--overwrite`, keeps a group's attributes and warns, as it did. We considered raising there too, but a script that brings back
deleted variables would then stop at the group that deleting them now leaves. A group with no attributes gets the saved ones, since nothing is lost.

A deleted group above what is restored is made again with its saved owner and mode, and no attributes. Made in the ordinary way it would have been the operator's, and its user could not have changed it.

## Other users

The directory now keeps strangers out of a group, but an operator passes all its checks. Four rules remain, in `_rights.py` and `_labels.py`.

- **A taken name.** A stranger can make a group where a deleted one was, and would control whatever is restored into it. The restore is refused unless the live group has the saved id, the saved owner,
  or the Unix group with which the saved one was shared, or is the caller's or an operator's. Replacing the stranger's group would delete their data. The id is what lets a dataset that was given away still be restored.
- **A user's folder.** An operator makes from it only what its owner could have made, where they could.
- **Shared folders.** An array there is a coordinate only for its owner's arrays, or a stranger could block a restore by adding a variable.
- **Copies.** An ordinary user owns their copies, so they leave out what strangers had put beside their own.

A user can still make the restore of a whole pool raise, with a newer variable of their own that it would relabel. The error names it, and comes before any copying.

Reading the finished code showed one more way in. If a restore's node loses its lease, the pool deletes the stage, and anyone can make another of that name. A test then got a private array's bytes
reflinked into the stranger's array. Now every revision of a restore expects its stage's id, and the directory refuses a reflink into another user's stage.

## Manifest format 3

It adds the pool's id, the groups, those above them, and each array's id, position, axes and storage. The checksum covers all of it, so a flipped bit in the format's number is noticed too.
The ids count only in the pool that wrote them, and close DS133: a variable that was written since the backup is known to be the one that was saved.

Formats 1 and 2 go through the converter of `saltpan upgrade`. That refuses a name which is both an array and a prefix, but a backup cannot be renamed first, so such an array comes back as `NAME.array`.

## The test

`tests/groups/test_tree_histories.py` has four users create, describe, write, chmod, chown, move, delete, snapshot, back up and restore at random, on a real pool. After each step the whole tree must be the model's,
and a refusal one that the model gives. The same model wrote the code and the model tree, so the test shows slips, and not a wrong rule.

Its first version never reached a refusal for labels in 40 histories, which its own count of outcomes showed. Once each history began with a dataset, it found that the new code would not restore an old coordinate beside
the present one. Five bugs that were planted afterwards, in swaps, order, labels, outer groups and a user's folder, were each caught by the 30 histories that CI runs.
A longer run found that top-level arrays lost their order under `--to`, and that the security page let a stranger move a sticky group, which the directory rightly refuses.
After those, 615 histories of 50 steps passed in six minutes. They had 3,654 restores that succeeded, 415 swapped groups, and 3,456 restores that were refused, 381 of them for labels.

We also guessed that retrying a purged array in a backup would cost nothing, and dropped the test of the error's wording that had avoided it. Each try takes 8 s. The backup now asks the snapshot what was purged.
