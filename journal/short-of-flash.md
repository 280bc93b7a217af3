# A slow disk on a pool that is short of flash

**Problem.** Eight ranks rewrite an array that takes 40% of eight nodes' flash. With sixteen such pools on one disk, three runs in eight got `NoSpace`
([old-versions](old-versions.md#left-as-it-is)). A node that was named slow got no shards, so stripes were 5+2 on the other seven. That takes a fifth more
of each of them, and two versions then need 95%, where a user may fill 87%. A test with one fake disk at 120 ms now shows it every time
(`cargo test -p saltpan-engine slow_disk`).

No choice that is made once the seven are full can help, since a stripe needs more than one node. Nor can a writer know how full the pool will get.

| Option | Verdict |
|---|---|
| Always go round a slow disk (before) | Refuses a job that fits. |
| Never | One sick disk sets the pace of a small pool, even an empty one. |
| Go round it while it is not much emptier than the others | The best rule, but a writer learns a node's fullness only by writing to it. Not built. |
| Give it only as many shards as it can take at once | A disk at 120 ms would get a few percent of them, which saves nothing. Not built. |
| **Go round it unless that narrows the stripe and a holder is over a third full** | Chosen. It costs each node at most 6% of its flash. |

Large pools have another node for the stripe, and small writes are three copies, so both still go round a slow disk at any fullness.

## How long to wait for it

A disk that takes seconds must still be left out, or commits would be refused for time instead of space.

We first gave each stripe 4.5 s. That was wrong twice. A disk at 300 ms keeps up, but at a barrier its queue is longer than that, so it was dropped and the pool filled
as before; the test found that as soon as the outbox's pace changed. And an end call may have several rounds of stripes to send, each of which could take 4.4 s.

So the limit is now on what has a deadline. A store, or an end call, that has only 4 s of its 10 left gives up the slow disks, as does a put that times out. A disk that was given up
stays out until it is no longer named slow, or [the others are 60% full](bug-K9-slow-disk-given-up-for-good.md). The test has disks from 120 ms to 3 s. With real nodes on a busy machine, and one disk delayed by 120, 250, 700 or 1,500 ms, nothing was refused,
and the slowest end call took 6.3 s. The last two had an array of 30% of the flash, because **a pool of eight that has given a disk up has the room of seven**, as if that node were down.

## One wait for room

There were two waits for a holder without room: one before cutting the extent anew, with a note for the whole node that it had been in vain, and one before refusing.
Now there is one loop. For 4.5 s it may replace the holder but not narrow the stripe, and after 6 s it refuses. The note is kept for each holder. Three things came right by that: a large pool takes another holder at once,
one full node no longer ends the wait for all others, and an operator's writes wait too.

Repair is now tested on flash that is 85% full, and writes under 1.1 times what was lost.
