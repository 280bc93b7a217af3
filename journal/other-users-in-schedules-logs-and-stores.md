# What another user can do to a schedule, a log or a served store

An independent tester (a model) found SHA1, SHA6, SHA7, SHA8 and SRV1. Nothing here was measured: each choice is between rules.

## A schedule deleted its last good snapshots (SHA1, SHA6)

Taking before deleting was meant to keep them. But any snapshot counted as the new one, even that of a stranger's empty group of the deleted name.
And a lower `--keep` made a surplus at once, which was trimmed first.

**The rule: a snapshot is pushed out only by a later one of the same dataset, taken under the present terms.**

| How to tell the same dataset | Verdict |
|---|---|
| By the id of the array or group alone | A restore or a replacement makes a new id, so ordinary work would stop the schedule. |
| Store the name's owner when the schedule is set | Setting it again, the first thing that one tries with a failing schedule, would accept the stranger and delete the snapshots. |
| Keep the last snapshot of every array | A folder of short-lived arrays would keep them all for ever. |
| Compare with the last snapshot: the same id, the same owner, or the schedule's own user | **Chosen.** It stores nothing new. The way out is to cancel, which leaves the old snapshots for good. |

An empty tree is also no successor to one with arrays, whoever emptied it. A snapshot by hand may still be of empty groups.
An array that is deleted from among others still leaves after `--keep` periods, since that is what a retention is: the pool gets the same calls for a mistake and for tidying up.

## The server lent a private array (SRV1)

A subgroup takes coordinates, and their bounds, from the groups above. Whoever could write the coordinate could name any sibling as its bounds.
The sibling of that bug: whoever could add an array to the served group could name any private coordinate as its dimension.

| Option | Verdict |
|---|---|
| Demand the shape of bounds | Any private table of `(time, x)` has it. |
| Inherit nothing | A subgroup without its times is of little use. |
| Fix the inherited arrays when the server starts | The attribute can be set before, and an append along a later axis gives new ids. |
| Follow a name out of the group only if all who may change the naming array may read the named one | **Chosen.** They could have copied it in themselves. It is decided from owners and modes, and what is withheld is named. |

The mount applies the rule to bounds, since its file may be passed on. It shows every coordinate: only its own user reads it, and a colleague's subgroup with another Unix group would lose its times.

**SRV20 stays open.** Moving an array needs rights to its group, not to the array, so a colleague can move a private one into the served group.
The same rule for every array would refuse to serve one's own private array from a project's group. The cure is for the directory to record who placed each name.

## The log showed hidden steps (SHA7)

Copies, restores and new datasets are filled under a hidden name, and each step was a line, at a version where the name did not exist.

| Option | Verdict |
|---|---|
| Log at the rename | Naming a group visits none of its arrays, and must stay bounded. |
| Fold all lines before `published_at` when they are read | Over 100 hidden steps would mark the log as cut short, and an array that is hidden again would lose real lines. |
| One line without a version while hidden, which takes `published_at` when it is read or followed | **Chosen.** No stored type changes. |

Its time is that of the last hidden step, as the tree stores no dates. Its bytes are the steps' sum, up to the array's size.
An append along a later axis replaces the array, which erased its log, and with it the older lines of its group's. The directory already knew such a rewrite, to leave it its owner's.
The log now passes on there too, unless the permissions differ. The append is still a `write` of the whole array, which is what it does. A scratch array's copy is a `write` for the same reason.

## Small things (SHA8)

`/` is the root for `log` and `snapshot schedule`, and an empty word is refused, as it is usually an unset variable. `cp` onto a group suggests a name inside it, and never `rm -r`.
It does not copy into the group by itself, since running it twice would then nest a second copy. `diff` exits with 2 on an error.

## Later finds in the server (SRV2 to SRV5)

- **SRV3.** A dimension's second length was called `depth_2` even if the group had such a coordinate, and so took its labels. A made-up name now avoids every array's and axis's name, in the engine, exports, the mount and the server.
- **SRV5.** A version that the pool had given up gave 503 for ever, as the directory calls that `Unavailable`. A new `Reason` would have changed the protocol. The server instead asks its pin, after a failed read, whether the version still exists.
- **SRV4** was the documents, which now say what a `chmod` reaches and which group inherits.
- **SRV2 stays open.** Zarr's attributes are JSON, which has no `float32` and no bytes, so xarray decodes three encodings otherwise.
