# Series: a map that grows with the writers

**Problem.** The directory had a record and a map entry for each extent. A saved sweep of 60 TB replaces 954,000 of them at one
barrier, on one thread: 13 to 44 s, where an end call has 10. The institute's typical job could not commit. Our own harness had
hidden it, because it numbered extents 1, 2, 3, and real ids are random. The same cause made holders ask about every
uncommitted shard twice a second, sent the leader eight million orders to delete after each sweep, and filled a stand-in's
directory at 350 GB.

An extent is small because it is built in memory. Nothing says that its record must be.

## Options

| One sweep of 60 TB, 1,008 ranks | A record for each extent, random ids | The same, ids in order | Series |
|---|--:|--:|--:|
| Applying the barrier's commits, s | 13, 14, 19 | 2.7, 5.1, 5.6 | **0.10, 0.09, 0.09** |
| Collecting the old version, s | 7, 8, 7 | 1.5, 4.2, 4.8 | **0.03, 0.03, 0.03** |
| The directory's memory, MiB | 916 | 793 | **19** |
| Its snapshot; the barrier's log entries, MiB | 161 | 153; 104 | **6; 6** |
| Map entries | 954,000 | 953,568 | **1,008** |

The first column is from `8be4673`. The others are `cargo run --release -p saltpan-directory --example scale`, with and without
`-- --ordered-ids`, and include decoding each record, on a busy machine. That harness now draws
random ids, compresses, and takes four copysets in turn, as a node does.

Measured again on an idle AMD EPYC ([raw](../bench/results/directory-60tb.txt)), as the range over three runs of three replacing sweeps each. The sizes
were the same. The first column was not run again, and the busy machine had made ordered ids look up to twice as slow as they are.

| Idle machine | Ids in order | Series |
|---|--:|--:|
| Applying the barrier's commits, s | 2.8 to 3.0 | **0.076 to 0.081** |
| Collecting the old version, s | 1.8 to 2.0 | **0.027 to 0.028** |

- *Ordered ids alone* are a few lines, and make the B-trees' work local. They leave the memory, the log, the polling and the orders as they
  were, and still take much of an end call's time. The flag stays in the example, since it only changes what the harness sends.
- *A manifest among the data*, as Icechunk and Iceberg have, was not built. Repair and drain would have to read and rewrite
  manifests to learn what a node held, and "is this range lost?" could no longer be answered at begin.
- *Placement computed from the id*, as in 3FS and Ceph, needs no table at all. But compressed extents differ in length, so there is
  a table anyway, and a writer could no longer step round a slow holder.
- **Series.** What one range writes in order has one random id, and its extents are numbered. The record is a few *sets* of holders and a
  table with a row of 16 bytes for each extent: its end, its compressed length, its set and a rotation.

## What was decided inside it

- **The row names its set.** We first meant extent `i` to lie on set `i mod k`, with a list of exceptions. A set number in each row costs
  two bytes and has no exceptions: a substitute holder, a narrower last stripe, a missing shard and a repair each just make another set.
  The write path did not change at all. Sets are compared up to rotation, or rotating parity would make eight of each.
- **The engine still thinks in extents.** A commit folds them into series, and a plan unfolds them. So a block keeps its cache
  key across the commit.
- **Descriptors travel apart from the map.** A page with its series inline was 6 MB for the field, again for each version, and for
  depth-first tiles every page would have had all of them. Pages now carry only series of up to 128 extents. Longer ones are asked for by id,
  32 or so at a time, and cached across versions.
- **Freeing stays exact to the extent.** A series counts the bytes that kept versions map in each extent. A reference to the whole
  series is one counter, so a sweep needs no table for this and no pass over it.
- **Only kept bytes are counted by extent, not live ones.** The first version counted both, to know when a rewrite would free
  something. Then a tile over a thousand slabs of a thousand extents took a million steps at its commit. Now the commit changes one number for
  each entry, and collection, which is paced, does the rest. The price: an extent is not compacted while any old version of its series is kept.
- **Holders compare digests.** A node asks about (series, job that placed it), and gets a sum over the shards that it should have. Only
  if its own sum differs are shards named. A series is not asked about while shards of it keep arriving, and then once in 2 s until its
  transaction ends. An order to delete names a range of extents.
- **Repair moves a step:** the extents of one set within a window of 64, for at most 2 s. So many nodes work on one series, and the
  generation that used to guard a move had to go. What made it safe was never that check: every shard that is kept must still be listed, and
  the spares must not fall.
- **A tile's edges get a series each**, so a tile with its edges is five entries however large it is.
- **Each thread gets a series.** Eight threads that sweep parts of one range hand in their blocks interleaved, and the map again grew with the bytes: 74, 98 and
  232 entries for 256 MiB, 512 MiB and 2 GiB. A block that continues an earlier one now continues its series too: 39, 43 and 31. That takes an open extent of
  6 MiB for each thread, so a node of 16 GiB or more has room for about 80, and a stand-in for none.

## Wrong guesses

- Indexing a series under each of its holders, not under its copyset, looked simpler and harmless. It was a third of a small commit's cost.
- The first rebalancer never wrapped its cursor, and moved nothing. Three tests said so.

## What is left

A step of repair has its own job id, so each leaves a set of 400 bytes behind; after every node has been drained once, that is about as
much as the tables. To find a mostly dead extent's bytes, compaction walks the entries over its whole series, within a budget. Data that is
appended day by day is one short series a day, and nothing joins those. A sweep that runs backwards is still an entry for each block.

With the pager that came later, eight threads start with 70 to 100 entries, at 384 MiB as at 6 GiB. The test's bound of 80 for 1.5 GiB then failed in three runs
of eight, so it now writes twice as much under twice the bound.
