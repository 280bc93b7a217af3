# How does a read among 32,768 tiles learn only of its own?

A page of the map speaks for a span of bytes. Every horizontal tile of a step spans nearly the whole step, so any page of it lists them all. A cold
read of one point fetched every tile, and so did each node for its own ranks. Each begin also got a first page of 2,048 tiles, which the node dropped for being incomplete.

| Option | |
|---|---|
| A question for a box, after the begin | A second round trip for each range. |
| Cache boxes on the node | The cache and its list of changes go by spans. Ranks read different boxes, so few would be used twice. |
| **The begin's own page is boxed, and private to its range** | No new question, and the cache is untouched. |

A range gets a boxed page if its span has over 256 tiles, it has no steps, and the search fits 32,768 steps. The page has whole tiles, as the ordinary one does, so a
plan's key is the same either way. Any other range takes the old path, as do those in a batch of begins that has used half of its budget.

**The cost.** A node that would have had such a map cached now has the leader search for each begin.

**Measured.** Among 324 tiles a point's page has one entry, and a halo's nine. The gain in time is not established:

- `bench/ranks.py --nodes 8 --grid 128x64 --variables 1 --steps tt --threads 32`, on four cores of a machine at a load of over 200, read back in 2.2 and 2.9 s with every cell right.
  The leader took 0.27 and 0.42 s of processor. `e98f7864` did not finish that run in 100 s, but it also lacks the index of boxes and the grouped commits.
- A cold point took 3 to 10 ms at 1,024 tiles and 5 to 44 ms at 16,384, against 3 to 6 and 10 to 31 at `e98f7864`. That shows nothing. The tiles had 256 bytes, and the old build
  fetched no further page either, presumably because compaction had made runs of them. One of our six reads took the old path, and we did not find out why.

**Not done.** A finished field still takes an entry for each tile in the directory. Retired tiles have no index of boxes, so a reader of an overwritten version
of over some 8,000 tiles fetches them all.
