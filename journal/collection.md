# Collecting old versions

**Problem.** Rewriting an array 30 times must hold about two versions of it, also while a reader keeps
the first for hours. Reads are not logged, so the directory learns of them only from heartbeats.

**Rule.** The leader logs `Collect { horizon, pins }` once every node with a lease has reported. A
retired segment is freed if it died by the horizon and no pin or named snapshot lies between its birth
and its death. A single "oldest reader" watermark would be simpler, but keeps all 30 versions.

## What a long reader costs

Segments that only pins keep must be looked at again when those pins go. Two ways were measured, with
one version of a 900,000-entry map pinned through 200,000 random overwrites:

| | A collection with nothing to free | Lock, overwrite and collect |
|---|---|---|
| Look at them all in each collection | 511 ms | 6,200 a second |
| **Park them under the first and last pin that see them** | 1.5 µs | 18,000 a second |

(`--example scale`, and the same with `bench/results/directory-scale-plain.patch`; one run each on a busy
machine, where other rows moved by up to 2.7 times.) Half a second inside the state machine, ten times a
second, would stop the pool. Each parked group also sums its flash, which is how `status` prices an old
version without a scan.

## A quick writer outran collection

Freeing a version takes three heartbeats from every node: one to learn of the commit, one to report, one to be given
the garbage. The leader asked for haste only once it had something to collect, and a node heard that by its next
beat, up to 0.4 s later. Once a rewrite of 32 MiB was well under that, the pool held up to five versions:

| Versions held after each of 29 rewrites | Median | Most |
|---|---|---|
| Haste only on the leader's word (one run) | 3.0 | 5.0 |
| A node that receives a large shard also hurries, for 0.5 s (eight runs) | 2.0–2.1 | 3.0 |
| **And beats every 10 ms while the leader waits, which collects on the last report** (six runs) | 2.0 | 2.0 |

(`pytest -s -k thirty_times`, 32 cores at a load of 45 to 65.) The leader still hears at most 2,500 beats a second.
A node that is given no shards still learns late, so a large pool lags a lone writer by half a second.

## Smaller decisions

- **Extents are counted in bytes, not references.** Splitting a segment then changes no count, and the
  same number says when an extent is mostly dead.
- **A `Collect` with a lower horizon than the last is ignored.** It lists no pins beyond its own
  horizon, so a delayed one would free what a later one had parked.
- **A late pin revives nothing.** A node whose lease ended may report a version that has lost segments
  since. Its epoch is gone, so the reader gets an error.
- **The leader logs a collection only if it would do something**, so an idle pool with a long reader
  writes nothing but a tick each minute.
- **`Garbage` is final on any prefix of the log.** A shard is listed only by the command that commits
  the transaction that placed it, and the directory refuses records that say otherwise.

## Compaction comes to an end

A window of 4 MiB is rewritten when 32 written fragments (under 64 KiB) start in it, after 2 s of quiet
or 512 commits. What compaction wrote never counts as a fragment. For a mostly dead extent, rewriting the
whole window would be wrong: it leaves a neighbour that straddles the edge mostly dead in turn, and so on
through the array. So that chore covers only the dead extent's own remains. The same chore saves what
is left of a coded extent that has lost too many shards. These thresholds are reasoned, not tuned.

## Evidence

A model check keeps a plain vector for every version. After each step every version is either right or
an error, and right if it is needed; after each collection the extents left are exactly those that needed
versions map. It passed 10,000 cases. Planted bugs that the tests caught: a pin that holds all later
versions, a remap that ignores an earlier remap, and a collection before every node has reported.
