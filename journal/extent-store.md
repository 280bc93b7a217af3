# The extent store

The campaign is bounded by this code: eight nodes on one disk, each putting synced shards of 1 to 2 MiB,
reading the last sweep's, and then deleting those. It must also make a 4 KiB put cost one synced write.

## A file for each shard, or slabs

Both were built. The files (commit `0cff8b1`, removed in `1443291`) were given every advantage: one shared
sync of the directory, and all checksums in memory. *Bare* is the same transfers at fixed places in one file,
with no names or checksums. The machine was shared, so the three ran in turn; this is the quietest round of
three (`bench/results/extent-store.txt`, from `cargo run --release -p saltpan-flash --example store_bench`).

| | Bare | Slabs | Files |
|---|---|---|---|
| Synced writes to fresh flash, GB/s | 1.99 | 1.85 | 1.68 |
| Rewriting, with deletes, GB/s | 2.35 | **2.23** | 1.42 |
| Reading and rewriting at once, GB/s | 2.00 | **2.17** | 1.72 |
| A 4 KiB put beside that, median / slowest 1%, ms | 34 / 238 | **13 / 63** | 49 / 478 |
| Reading, GB/s | 1.91 | 2.45 | 1.98 |
| 4 KiB puts a second, 64 at a time | 16,533 | **44,256** | 6,673 |
| One 4 KiB put among 100,000 shards, µs | 462 | **455** | 1,042 |
| Reading 4 KiB of a large shard, µs | 204 | 191 | 252 |
| Start-up with 100,000 shards, ms | | 121 | 132 |

Slabs beating the bare disk at reading shows the noise: a quarter. But they rewrote 1.6, 1.9 and 1.9 times as
fast as files in the three rounds, and the gap opens only once deletes begin, which fits their cost: on this
file system each is a discard, and each new file is fresh flash. The index takes 136 bytes a shard, and is
bounded at four million shards.

## The format

A slab starts with a table of 64-byte slots, each with its own checksum. These were passed over, on reasoning:

- **Self-describing records.** Once space is reused in place, finding the headers means reading everything.
- **An index log.** It needs compacting, one bad record puts the later ones in doubt, and in a file of its own
  it costs a second sync.

With the table in the same file, a small shard and its slot go out side by side and one sync covers both. The
price is that a slot may reach the flash first, so a torn shard can be listed. No read believes it, and a put
of a listed key writes it anew instead of trusting it.

Checksums cover 16 KiB, and follow the shard on pages of their own, so that a read is one aligned run that needs
no copy. A shard of one block has its checksum in its slot. A cache of 2 MiB keeps those of 4 GiB of shards; a
miss is a second I/O beside the first. Keeping all in memory would take 250 MB for 500 GB, and a long start.

Small shards have slabs of their own, whose space is written with zeros first, so that their syncs neither wait
for bulk nor change the file system's records. Freed space is reused in place, and goes back to the file system
after 3 s without a put, or when puts have left it untouched for a minute. (That [stalled other jobs](read-path.md#the-slow-sweep-of-k-means), and is now paced.)

## Queue depth: no clear answer

With 1, 2 or 6 bulk writes in flight on each node, rewriting gave 1.50 to 1.68, 1.60 to 1.95 and 1.49 to
1.74 GB/s on the busy machine: eight nodes fill the device anyway. Only the small read's slowest 1% moved: 12 to
18 ms with one write and one read in flight, 28 to 59 ms with two and four. Two and four were kept for a node
that has its disk to itself, which was not measured.

## What the tests found

- **An acknowledged shard was lost**, in the first run of the crash property. A key is put again, the sync fails,
  the process is killed. At start-up the key has two copies and both read well; the store kept the newer and
  erased the older, and a power cut then took the newer. I had seen the case while designing and judged it too
  rare to matter. Now the shard is put a third time, synced, before either is erased.
- On ramfs, which has no direct I/O and gives its size as zero, every put failed. A size of zero now means
  unknown.
