# Rights follow an array's id

Ends CHK10, OPR5, OPR6, OPR7, OPS23, OPS25, TOL16, RGT1 to RGT3, RGT5, RGT6 and RGT8. It replaces [successions](successions.md) and [restored identity](restored-identity.md).

## The problem

A rewrite or a restore makes a new array, and snapshots name the old one. So that `chmod` would still close them, format 9 guessed which array had succeeded which.
Each fix added a case: TOL1, TOL3, TOL8, LBL8, OPR3, LDR1, RBK5. Four leaks were still open. In CHK10 the heir was chosen by a random id, and was wrong in 15 of 30 tries.

## Who may read an array that is gone

| Option | Why not, or why |
|---|---|
| Mend the ties between heirs | The fifth sibling of one bug. |
| The stored rights, and those of what has the name now | After `mv a b; chmod 600 b` and a new `a`, the snapshot is open again. |
| The stored rights alone, as in ZFS | No `chmod` closes a snapshot of a dataset that has been appended to (USR1). |
| **Only its last owner and its holders** | Nothing is linked, so nothing can be linked wrongly. A holder could have copied the bytes. |

The cost: a colleague's own snapshot outlasts a rewrite and a `chmod`, until a `purge`. And a third user no longer reads a replaced array from somebody else's snapshot.

## Who is a holder

The directory records snapshots and batches. Views are known only to their nodes, and reach the leader in heartbeats.

| Option | Why not, or why |
|---|---|
| Let everyone in until a collection has passed the deletion | That is up to a second after a `chmod` has returned, and a read in that second makes a holder for good. |
| The pinners that a collection logs | A refused begin pins its version for a moment, and would be logged. An array with no bytes may never get that collection. |
| A signed ticket with each view | Exact across crashes, but it must pass through every binding and every pickle, and outlast a rotation of the key. |
| Hide a deleted array's id | Ids are derived from their siblings', and are in manifests. |
| **The node's own pins, and else the leader's reports** | No stored state, and no cost for an array that exists. |

A pin is reported as `Pin::UNCHECKED` until the user's right to it is known, so an attempt never counts. The leader says yes as soon as it has the pin, and no once every node's horizon has passed the deletion.
So a refusal just after a replacement waits for a heartbeat or two. The asker drops its low watermark first, or it would wait for itself.
A hold for a listing counts too. Without that, a dataset that is replaced faster than it is listed could never be opened.

## Stored rights (OPR6)

`closing::both` took a new owner to be in the array's group. Keeping the first owner instead would let the former owner back in after the new one had closed, overwritten and opened the array.
So a version that two owners have closed has no owner. A purged version needs a holder, so a new owner does not get it.

## Restores (OPR5, TOL16)

- A copy went to the array's present owner, and `_heirs` guessed a deleted group's. Now it goes to the saved owner, and a change of hands is refused without `--owner`. That also covers DAT10, OPS21 and OPR1.
- A deleted array's last mode may be stale, since its replacement may have been closed. So its copy is private, unless `--keep-modes` is given.
  At first it took the mode of a same owner's array that it replaced. That opened values which had been closed, overwritten and reopened in the replacement (RGT5).
  A backup of a snapshot made the same inference, and otherwise saved mode 600 for good (RGT8). It now saves the last mode and lists the array as deleted, so one rule holds in any pool.
- `_has_other_history` tried to tell a pool from an older copy of it by reading the variable. A backup without checksums of its labels is now restored only outside its dataset.

A backup had no records of jobs. So after its restore, `saltpan run --name` ran a job from its first step over its own results. A record names ids and versions of one pool, and cannot be carried over.
A backup of the whole pool now has their names, and its restore leaves markers that refuse them. A backup of one dataset has none, since nothing says which jobs wrote it.

## Purge (USR3)

By name alone, a purge of `moved/level` missed what was replaced as `gauges/level`. So a deleted array records the id of the group that its name was in, and a purge follows that group's moves.
This is a fact of the deleting commit. An array that is freed in a later entry records none, so what takes its name meanwhile gets nothing (OPS25).

A purge also takes what was deleted under its name. After a mistaken rename and a restore, that would be another array (TOL8). The restore knows it by its id, and deletes it under a hidden name.
One that swaps whole groups, of over about 4,000 arrays, does not.

## A purge claims no more than it did (RGT1, RGT2, RGT3, RGT6)

An independent tester (a model) found four ways in which a purge succeeded while a colleague still read a replaced array: after an upgrade and a move, a rewrite and a move, a `chown`, and a rename.

| Option | Why not, or why |
|---|---|
| Follow more names | That is successions again. |
| Take all the user's deleted arrays | It destroys colleagues' snapshots of unrelated arrays, which cannot be undone (DAT4). |
| Refuse before doing anything | What the name does find would stay open meanwhile. |
| **Take what the name finds, then fail if any deleted array of the user's is still open to a holder** | It needs no link. The user, who knows which are earlier forms, takes them by name or gives `--leave-others`. |

Operators' snapshots do not count: they open a deleted array to nobody new, and with nightly ones every purge would fail.
The check is in the client, from listings that any user may read, so the log's format is unchanged. It lists every snapshot of other ordinary users. The command is now Python's, so that the check is written once.

## What the pool cannot tell apart

| Remainder | Why the calls are the same |
|---|---|
| A forged claim just after a node starts | A crash loses the node's pins, perhaps with the leader. A true claim and a false one both name only an array and a version. The forger gets what they could read when it was deleted. |

## Open bugs

| Id | Why it is open | What might end it |
|---|---|---|
| RGT4 | The cure of RGT5 makes every rollback of a replaced array private by default. | Store, for each user, the last version at which they closed any array. If that is before the deletion, the last mode is not stale. |
| RGT7 | Opening a named snapshot pins nothing, so its reader is no holder. | Pin its arrays while it is open. |
| RGT9 | An array does not record its former owners, and the deleted one has neither its name nor its group. | Record that it has changed hands, and then report every owner's deleted arrays. |
