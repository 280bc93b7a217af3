# Groups in the directory

**The problem.** A dataset was a prefix of names. Nobody had recorded whose it was, so readers inferred that from owners, modes and notes in attributes, and each
variable carried a copy of its group's attributes. 80 of the 147 bugs of the dataset layer had four causes, and two of those were these. A restore named each array
in one log entry, so about 43,000 was the most (DS97). [The Python side](datasets-as-groups.md) has its own entry.

## What a group is stored as

| Option | For | Against |
|---|---|---|
| A record type of its own | The cleanest model | Charging, attributes, permissions, collection and locks would each be written twice. Locks are keyed by array, through the engine and the gateway. |
| **An array's record with a flag, and two bytes that can only be locked** | All of that is shared. A group's lock is an ordinary transaction, with its queue, its deadlock check and its death with the process. No new message. | 2,560 bytes a group. Reads and commits must be refused for it. |

Clients see a separate `GroupInfo`. The first version had one lock a group. That made a new variable wait behind an append of minutes, so there are two.

## Names

Names are keyed by parent and last part, in `imbl`'s ordered maps. A group's key ends in a slash. A walk then meets whole names in the order of their bytes, as the
flat map did, so pages and cursors kept their meaning. Without it `a/b` comes before `a-b`.

An array no longer knows its name. Its record keeps the one that it is charged for, and every error and report asks the tree. Refreshing the stored names in the
background was considered, since it would have touched fewer lines. `RangeLost` would then have named an array wrongly for a while.

Two things made a move cost as much as its tree, and each needed a record:

- **Names may not get too long.** Each group keeps a bound on the length of the names under it. A move looks at them only if it lengthens them beyond 160 bytes.
  It then charges them anew too, or a user could make a backup's snapshot far heavier than the room that is kept for it.
- **A reader must not see a version at which an array was still hidden.** A group notes when it was published, and that counts only for what was under it before.
  A plain maximum over the ancestors would hide the past of an array that is moved in later.

## Revisions

A revision had a list for each kind of edit, all by the names before it. With groups that has no good meaning: a swap moves a live array into a hidden tree, and then
that tree. So edits are now a list in order, tried on a clone of the tree, which costs nothing to make. Checking and applying are the same code, and there is no undo.
The patches of attribute text went, since only copied group attributes needed them.

`complete` had to guess which arrays were strangers'. Its place is taken by three versions in each group, which a change raises on its way to the root.

**A mistake.** An entry's first allowance of work left out its texts. A revision of 15 MB ran out three times, and was logged four, which took a node from 32 MB to 233
or more. With the texts counted, it rises by 113.

## Deleting

Deleting every array in the entry would only have moved DS97's limit. A stage must also go at once: deleted in part, it could be published in part. So a deleted
tree is cut off, `existing` fails for all that is in it, and later entries free it. For the same reason nothing makes a child of `.staging` implicitly.

**A wrong guess.** I priced a look at a node at 8 steps, and had a deletion look at each, for permissions, batches and quotas. Deleting a million arrays then took one
entry 10 s. It now reads only the keys, and looks up only groups. Batches are found from their own list, and bytes are counted only for a restore that is over its quota.
Conditions on 900,000 copies of one deep name took 17 s, because depth was free.

One entry, in processor time, on a release build and a machine whose cores were all busy:

| | |
|---|--:|
| Create one array, among 100,000 | 11 µs |
| Move a group of a million arrays | 10 ms |
| Delete it, as a user; each entry that frees more of it | 207 ms; 49 ms |
| 100,000 separate renames | 820 ms |
| Refuse conditions on deep names; 250,000 nested groups | 250 ms; 225 ms |
| Refuse 200,000 new groups; a condition on the bytes of a million arrays | 750 ms; 1.5 s |

The 10 s and the 17 s are wall times of a test build, on the same machine. After the last row, making a node was priced three times as high, and a look at one 2.4 times.

The arrays' records are still in an ordinary map, so a checkpoint copies them: 9 s for 1.1 million in that run. Only the names are copied on write.

## Permissions

They are POSIX's, with three differences.

- **A group's read and execute bits guard nothing.** Names were always public, and `chmod 644` on an array has always been enough to share it. So that `chmod 700` on
  a group is no trap, what is made in it afterwards is closed too.
- **Children inherit a shared group's mode**, or a colleague with umask 022 would add a variable that nobody else can append to. But anyone can take a free name and give
  it mode 777. So another user's group opens a child only to a Unix group that its maker is in.
- **Operators cannot work in another user's stage.** The first version let them. An operator's restore that lost its lease would then have gone on, by name, in a
  stage that a stranger had made again, and could have shared a private array's bytes into the stranger's.

## Errors

Python decided by the wording of six errors. Giving every variant of `Error` a reason would have changed each place that makes one. There is one more variant instead,
`Because`, whose reason decides its kind. A failed condition used to be `Refused` from a commit and `Unavailable` from a change to the catalog, so `Conflict` is both.

## Tests

`tree_model` in the directory's tests draws up to 80 steps by four users: revisions, snapshots and abandoned stages. Its model is a flat map of names that shares no
code with the directory. After each step it compares success, every listing, ids, order and permissions, and checks five conditions on every node. At the end the
snapshots must be unchanged, and the footprint zero. `groups.rs` has what is too large or too particular for it.

2,000 histories pass. Of five bugs that were planted in the directory, its usual 256 histories caught four: no sticky rule, inheritance from a stranger's group, a version
that was not raised, and a listing that missed a group's move. A recursive deletion that checks only the first level got through one run and not a second, so it has a test of its own.
