# Who is stopped when views keep too much?

**Problem.** A user whose views kept more of old versions than the pool had free could begin nothing at all. Two ordinary
programs met that limit (`tests/limits/test_old_versions.py`):

- One view of 1,000 MiB of ones, overwritten, was charged 1,000 MiB though it took under one. Even a read of another array raised `NoSpace`.
- Eight ranks rewrote their slabs in a loop on a pool 40% full. Python rebinds `y` only after the next begin, so at each begin the
  last views still held most of the previous sweep: 35% of the flash, with 13% free.

There were three mistakes: old versions were counted before compression, the limit was as much as was free where every other share
is seven times that, and the call that was refused was not the one that causes the cost.

| Option | Verdict |
|---|---|
| Refuse every begin (before) | The user cannot even read the data that they must copy out or delete. |
| Never refuse; drop the pins of a user who is over the limit | Reads always begin, but a view that was promised to stay readable dies of SIGBUS. |
| Never refuse anything | Any reader can fill the pool with versions of another user's array. |
| **Refuse the overwrite if its array's owner is the one who keeps too much** | Chosen. Reads of one's own arrays, and deletes, are never refused. |

That leaves a reader of *another's* array, whose owner must not be stopped. Such a reader, once over the limit, may keep two old versions
of each array. The only read that can be refused is of a further version of that same array.

**A second limit was hidden behind the first.** With the begins let through, the ranks' stores were refused by the holders: uncommitted
shards had to stay within seven times the free flash, and 55 MiB of them left 7.6 of a node's 128. A rewrite needs room for two versions
only until it commits, so that factor is now 31. It still leaves a greedy writer's neighbours 3% of each node.

## Scattered updates

"7 of 63 commits in a scattered walk were refused" had been noted without its program. One that shows the same rate sets 50,000 random
elements of 2 GiB in each update, on stand-ins. Every commit adds 100,000 entries to the map, and compaction merges them a little later.
About one commit in eight waited for room for its whole 10 s, and raised `NoSpace`. Compaction had done its work meanwhile, but the
entries that it replaced were pinned by the very transaction that was waiting.

An open update cannot give up its pin, since its view stays readable. So the wait has moved to the begin, where nothing is pinned yet: while
the owner holds over half of their share, and the array has dozens of windows to compact, a request for locks is told to come back, for 20 s at most.
The first guess, that the limit on old versions was the cause, only changed the error's text.

## A pool that is 80% full

`tests/limits/test_ordinary_requests.py` draws mixes of slabs, tiles, steps, appends and batches, and fails at any refusal. Two of its first twenty
seeds failed, both on the fullest pools:

- **An append was refused at once** because its user was over 77% of the flash, the most that one user could have. Part of that was garbage
  that went a second later. The share is now 82% (a factor of 15, not 7), and such a commit waits for collection.
- **A store gave up after 3 s without space.** Partly overwritten extents held three times the array. Compaction waits for 2 s of quiet, and
  collection needs a further round of heartbeats. Above 77% it now waits for 0.5 s, and a store waits for 6. That was not enough: an end call
  took its low watermark before its last extents were placed, and so held up the collection that it was waiting for.
- **Compaction took the last of the flash from an open batch**, which kept everything that the rewrite replaced. On a tight pool it now leaves
  the arrays of a user with an open batch alone.
- **The test was wrong too.** It allowed 4/3 of the array for each version, but small tiles and appended days are three copies, and a batch
  keeps the dead bytes of the version that it began at. Its pools were really over 88% full. It then allowed three copies, and another test fills a pool to 80%. Since [K11](bug-K11-needless-no-space.md) it has its first numbers again.

## Stripes that narrowed while they waited

The eight ranks' test later failed in five runs of eight on a busy machine. Holders free an old version one after another, and a writer that found only
some of them with room cut its extent anew for those: down to three copies, with the shards that it had already sent left behind. That used up the room
that the collection had made. Such a writer now waits up to 4.5 s for its own holders first, and sixteen runs in a row passed.

## Left as it is

With sixteen pools at once on one disk, that test still failed three times in eight. In the run that I looked at, one of the eight nodes had been passed over for a whole sweep,
probably as slow, and seven cannot hold both versions. Going round a slow disk should give way when flash is short.

A pin holds a version of the whole array, so each rank's view also keeps the other ranks' old slabs.
