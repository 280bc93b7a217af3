# The versioned map

**Problem.** An array's map must be exact to the byte, readable at any version that someone holds,
and able to say which extents nobody needs. The target is 0.9 million entries, with readers that stay
for hours while writers commit thousands of times a second.

## Options

Only the last was built; the first two were turned down on paper.

- *A persistent tree, one root for each version.* Reads are trivially right. But each commit copies a
  path of nodes, sharing is lost in a serde snapshot, and which extents died comes out of destructors.
- *The newest map and an undo log.* Cheap to write. A reader at an old version pays for every commit
  since, and the log cannot be thinned between two readers.
- *Segments that carry the versions of their birth and death.* **Chosen.** Live segments are disjoint,
  in one B-tree. A write cuts out exactly the bytes that it covers and moves them to a second tree of
  retired segments. The remainders keep their birth, so a small write retires a small segment.

Retired segments overlap, which usually calls for an interval tree. Here they are keyed by (power of
two of the length, start, birth) in a plain B-tree. The class bounds how far back a search starts.
Segments with one start never live at the same time, so one descent finds the one that a version
sees, however often that place was rewritten. Reading one block at a pinned version after 20,000
uncollected overwrites of it takes **0.33 µs; walking the segments of that start takes 108 µs**. The
cost does still grow with the number of *distinct* retired starts near the range.

## Details that matter

- **A version is whole or an error.** Each change of an array starts an *epoch*. Epochs are collected
  by the same rule as segments, and a segment lives at least as long as any epoch that sees it. So "its
  epoch is still here" proves that a version has no hole. The epoch also holds the length of axis 0,
  and its start is the key under which nodes cache the map.
- **Zeros have no segment.** When they were written is kept apart, for those who wait for a change, in
  at most 4,096 runs; beyond that, neighbours are merged.
- **`written` is apart from `born`**, so compaction alone wakes nobody. A merged segment takes the
  latest `written` of its parts. A waiter can therefore be woken by a write beside its range; it
  never sleeps through one inside it.

## Figures

`cargo run --release -p saltpan-directory --example scale`: 900,000 extents of 64 MiB, 8+2 shards each,
512 nodes, one thread of an AMD EPYC. The machine was busy (load average 17 on 32 cores), and timings
moved by up to 2.7 times between two runs: see `bench/results/directory-scale.txt`.

| | |
|---|---|
| Memory | 950 MiB: 1,106 bytes for an entry with its extent |
| Lock and commit, while loading | 32,000 a second |
| Lock, overwrite and collect, one old version pinned | 18,000 a second |
| Look up a random block: newest, pinned | 219,000 and 159,000 a second |
| Snapshot | 186 MiB; 2.1 s to encode, 6.6 s to decode and index |
| Status; ending a lease | 9 µs; 50 ms |

The aim of 20,000 commits a second was missed at this size on this machine. 500,000 lookups a second
takes the nodes' caches or several voters, not one thread. A segment is only 48 bytes: most of the
memory is the ten holders (40 bytes each) and their ten index entries. Holders nearly always share one
`placed_by`, so packing them is the next thing to try. [directory-scale](directory-scale.md) goes on from here.

## What went wrong

Compaction freed the small extents but left the map as large as it was: 500 entries where the test
expected 101. A compactor sends one piece for each piece that it read, and the directory mapped them one
by one, although they continued each other in the new extent. The model check passed all along, since
the bytes were right. Pieces are now joined on the way in, whoever sends them.
