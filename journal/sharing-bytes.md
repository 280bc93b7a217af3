# Clones: who may share bytes, and who pays

Ends TOL11 and SHA2 to SHA5. The code is in `directory/series/sharing.rs`, `directory/commands/clones.rs` and `python/saltpan/housekeeping/_clone.py`.

## The problem

A restore from a snapshot shared bytes only for the array's owner, and only among sixteen arrays. In every other case the client caught the refusal and copied, with no notice:
60 TB for each colleague. Both limits came from the accounts. A series had one owner, who paid for its dead bytes and its memory, and every array that mapped it paid for its bytes in full.
So even the owner's what-if copy needed a second quota.

## One rule

Whoever may read a version may map its bytes. They are free while the array that they were written for, their *origin*, maps them. After that each user whose clones keep them pays once.
`cp`, restores and `doubts undo` all use the one `Reflink`. Gone are `MAX_USES`, the check of ownership, the client's two fallbacks to copying, and the case that left a lost scratch array out of a restore.

| Option for the clone itself | Why not |
|---|---|
| A pin on the source's version, with the clone's writes as an overlay | Constant time, and snapshots' accounts would serve as they are. But reads, loss reports and compaction would each need a chain of layers, and what the clone overwrites would never be freed. Not built. |
| Maps that share their leaves | Series count the bytes that maps refer to, so each entry must be visited all the same. Not built. |
| **Copy the map's entries** | Chosen: afterwards a clone is an ordinary array. Its time grows with the map, not with the bytes. |

| Option for the charge | Why not |
|---|---|
| For each array: what the source has lost since | Charges twice where both sides overwrite the same slab, which is what a what-if run does. A chain of clones with a deleted link has no answer. |
| For each series: the clone's bytes less the originals' | Clones that each keep another part pay for one part. One transaction's series holds ten variables, so nine of them would hide the loss of the tenth. |
| Sets of offsets | Exact, but a tile is thousands of runs. |
| **For each series and origin: what the origin has given up, capped by what the clone maps and what is still on flash** | Chosen. It is never too little. It is too much only for bytes that both have overwritten, until their extent goes. |

A series that has no clone has one more empty field, and no more work. The origin's share of a series of several arrays is counted from its map at the first clone.
A write only marks the series, and at most 32,768 steps of each log entry settle the charges, so a thousand clones do not slow their source's commits.

## Holes in the first design

These were found by thinking the rule through, and each has a test in the directory's `clones.rs`.

| Hole | Rule |
|---|---|
| A commit that "adds nothing" always passes. With 100 clones of one's own, overwriting each in turn gave 100 quotas. | An overwrite frees nothing that is free, or that another array of the same owner may have. |
| Series hear of a bulk overwrite only at the next collection, so the write was free until then. | An array's free bytes are less all that waits in bulks. |
| Write, clone, delete the source, and again, before any collection. | A clone waits for the collection if the quota could not take those bytes. |
| The source's owner paid for a series' memory and dead bytes while only a colleague's clone kept it. | Each clone pays for the memory, and the oldest clone's owner for dead bytes. A property test runs the source's owner alone in a second pool, and wants the same account. |

One was found by an existing test. Of one user's clones, the one with the least id paid. Ids are random, so a new clone could take the charge over, and then pass as a restore of what the snapshot pays for. Now the oldest pay.

## Compaction

Never compacting shared bytes would let a colleague's clone keep the owner's map fragmented. Compacting each array by itself would undo the sharing within seconds of the `cp`.
So a rewrite takes along every clone that has the same bytes in a whole piece, and a clone leaves the windows that it has not written to its origin.
A clone that has only a part of the piece stays behind, since following would fragment it. So 32 small writes cost a window of 4 MiB. Originals never follow, or a clone could make its source's snapshots dearer.

## TOL11

A hidden restore could go up to twice the quota, which a user who is over it already exceeds. The bound is now twice the larger of the quota and their other arrays.

## Times

`python bench/clones.py`, on five stand-ins of 4 GiB on one machine of 32 cores, **at a load of about 100**. Medians of three, in seconds.

| Source | First version | With mosaics kept whole, and runs counted without making tiles of them |
|---|--:|--:|
| One entry | 0.12 | 0.10 |
| 10,000 commits, each its own series | 0.25 | 0.23 |
| 100,000 runs | 0.31 | 0.37 |
| 1,000,000 runs | 4.3 | 3.3 |
| Tiles of ranks | 0.22 for 16,384 | 0.32 for 65,536 |
| 1,000 arrays | 2.3 | 3.1 |

The load moves these more than the change does. By `perf`, the first version took the leader 1.1 CPU-s for the million runs, spread evenly.
**So "under a second at any size" holds for bytes, and not for maps of over about 300,000 pieces or groups of over about 300 arrays.**

Later, 90% of the time for 1,000 arrays turned out to be waits for commits: for each array, a write that marks it as written, and the `Reflink`. An array that is stored in full needs no mark.
Five stand-ins at a load of about 90, the four cases in turn, three times:

| 1,000 arrays | 16 threads, s | 64 threads, s |
|---|--:|--:|
| Each is marked | 2.68 (2.55 to 2.72) | 1.60 (1.42 to 1.78) |
| None is | 1.46 (1.35 to 1.56) | 1.05 (0.96 to 1.13) |

Both changes are in. The time still grows with the arrays and with the map; many `Reflink`s in one command were not tried.

`diff` asks the directory whether a range is mapped alike, and halves it if not. Its first version took 110 s for the 65,536 tiles. The source and the clone had been joined into
other mosaics, clipping every member ran out of steps at every level, and so all 4 GiB were read. It now drops equal entries, then equal members, and clips only the rest: 0.045 s.

## Quotas of Unix groups

They reuse the growth that users' quotas work out, for commits and batches. What is new is that an array can join a group unwritten. A restore gives its hidden copy the group while the
old array is still there, so a check at that moment would refuse what adds nothing. A hidden array may therefore join a full group, and is checked when it gets its name, net of what it replaces.
Snapshots are not counted: they have a user, and no group.

## What an independent tester (a model) found

**SHA2 and SHA3: a group was charged what the clone's owner was.** A user's charge may rise through another's doing, and the user can then delete their clone. A group's rose
the same way, but stopped members who could delete nothing. And a clone that was free when it joined needed no room, so `cp` and `rm` took a group of 8 MiB to 48.

| Option | Why not |
|---|---|
| Check shared bytes when a clone joins | Each passes by itself, since those before it still count for nothing. |
| Free only while the source has the same group | A `chown` of the source would have to settle all its series, and a source's overwrite would still take the group over. |
| **A group counts each array in full** | Chosen. Only an array's own writes, and its joining, change the count, and both are checked. |

The price is that a clone in a project with a quota needs room there, although it takes no flash. So that a private what-if copy needs none, a clone now gets its folder's group, as a
new array does, and no longer its source's.

**SHA4: only the origin kept bytes free.** A rollback replaces the origin with a clone, so colleagues paid in full for bytes that the owner still had. Making that clone the origin
fails at the second restore from the same snapshot, which names the old origin again. Instead the charge is capped by what two more *keepers* lack: the clone's own source, and the
writer's largest clone. The first alone misses clones from before the rollback. The second alone charges a new clone for what the owner has overwritten since. The writer's clones have no
such cap, or a clone of a colleague's clone would make both free. The property test's bound follows the new rule, and it now also wants every distinct byte paid for by someone.

**SHA5: an overwrite was taken to hit free bytes first**, since series count bytes and do not tell them apart. But a clone has its bytes in the same places as its keepers.
So where a series is partly free, the check now looks under the write in their maps. The charge still rises by what both sides have overwritten, until that extent goes, and never past the clone's size.

## What remains

- A backup holds clones in full, and says so. To keep the sharing, its manifest would have to name ranges of other files.
- A `cp` whose source is compacted between the listing and the `Reflink` shares the old fragments, and pays for them.
- A snapshot of a clone is charged for the bytes that the clone overwrites, even if the origin still has them.
- A group's quota counts a restore's hidden copies beside the arrays that they replace, so a write to a group that is over half full can be refused while one runs (GRQ1).
- Group quotas are in neither the simulation nor the recorded check.
- `Pool.clone` imports `housekeeping` when it is called, because that package is built on `Pool`.
