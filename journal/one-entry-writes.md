# One log entry for a small write

**Problem.** A small write took two entries, a lock and a commit: ten of its thirteen syncs, and nearly all of the leader's thread, which
stopped at 13,000 commits a second ([small-commits](small-commits.md), [directory-scale](directory-scale.md)).

## Which writes can do with one

A `write` range is held exclusively from begin to end. That is a promise, and a program can see it: it can use a range as a mutex.

| Option, weighed on paper | Verdict |
|---|---|
| Take every small write's lock at its commit, or only if it stays open for long | Breaks that promise. And an end call cannot queue for more than 10 s. |
| Keep such locks in the leader's memory, and log them only on a conflict | A begin still needs a round trip and a quorum, which cost more than the sync. Every failover would refuse the open writes. |
| **Only for `a[i] = x` and `Pool::assign`, whose open transaction nobody sees** | Chosen. |

Such a begin now stays on its node. It resolves the range against what the node last heard of the array, the bytes go to their holders,
and one entry, `LockAndCommit`, checks the rights, the shape and the lock, and publishes. Two assignments never wait for each other.

What can go wrong, and what happens then:

- **The lock is held.** The entry queues like any request, and the commit goes on when it is granted. After 1 s it is refused, and the
  client repeats the write with an ordinary begin, which may wait for ever. Refusing at once would be simpler, but the directory
  remembers each refusal for days, and an ordinary job on contended cells would have used up its share of them.
- **The array has grown**, so `a[-1]` means other bytes. The entry names the rows that it assumed, and is refused and repeated. The node
  then stops deferring for that array.
- **The directory has stopped.** A begin would have said `Unavailable`; a commit can only say `OutcomeUnknown`. So a node defers only
  within 250 ms of the directory's last answer about that array. A lone write still takes two entries. A run of writes takes one each.

Half of the simulation's small writes take this path, and its checker sees to it that none lands on a range that another holds.

## The leader's thread

Its profile was flat, so the gains are from doing less: the sender encodes the record, where the leader decoded it, encoded it and
decoded it again; a lock that lasts one entry goes into no index; and a small message takes one allocation. A node of 1 GiB or more
takes its calls on up to four threads. Questions that any voter can answer go to the followers only. And the search for shards to
rebalance, which ran at heartbeats and walked every extent of 256 series, took 45% of the thread in one profile; it now skips what is too new.

## Measured

| | Before | After | Aim |
|---|--:|--:|--:|
| A 4 KiB commit ÷ a synced write, idle, three runs ([raw](../bench/results/small-commit-and-fuzzer.txt)) | 13.8, 13.5, 13.2 | 9.1, 8.8, 8.9 | 8 |

That is missed. A commit is now eight syncs, of three copies and five voters, and stand-ins put them all through one disk that serves one at a time.

On 512 nodes ([raw](../bench/results/scale-512.txt)) the pool makes 23,000, 30,000 and 27,000 assignments a second on the map of 60 TB, where it made 13,100 commits, and
17,000 to 21,000 with a begin and an end call. At half that load the slowest 1% take 78 to 107 ms. On a map of 20,000 entries it made 30,000 and 32,000, with 47 and 39 ms. **The aims of 50,000
and 50 ms are missed.** The leader's directory thread is 85 to 94% busy, at about 30 µs a commit. In its profile no function has more than about 6% of the thread: two thirds is our own code, mostly
searches of the map and the table of series, a fifth is the allocator and copying, and the kernel has under a tenth. Consensus is no longer what costs. The next step would be to apply commits to
different arrays, or parts of one, on several threads. That was not tried.
