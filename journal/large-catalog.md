# What does the leader's thread do that grows with the catalog?

## Checkpoints

A checkpoint is encoded on another thread, from a frozen copy. The copy shared the maps' leaves and the tree of names. It still cloned every array's record and
every named snapshot's list, which took 9 s for 1.1 million arrays.

| Option | |
|---|---|
| The project's own `Leaves` | A clone still copies one entry for every 32 to 64 items. |
| `imbl::OrdMap<ArrayId, Array>` | The first change after a freeze would clone a whole node of records, each with its maps' indexes. |
| **`imbl::OrdMap<ArrayId, Arc<Array>>`** | The first change clones pointers and one record. The encoding is the same. |

The sets of arrays with old versions, the charges, and the versions that snapshots have let go are `imbl`'s too. A named snapshot is behind an `Arc`.

`status` walked every array of every snapshot to find those that had changed. It now starts from the arrays that have old versions.

With two million arrays (`examples/catalog.rs`), one run, in wall time on 32 cores at a load of 60 to 130:

| | Alone | With a snapshot of all |
|---|---|---|
| Freeze | 0.021 ms | 0.025 ms |
| Each of the next 1,000 new arrays (35 µs with no frozen copy) | 52 µs | 45 µs |
| Encoding, on another thread | 13 s | 21 s |
| `status` | 0.17 ms | 0.03 ms |
| A poll of the scheduler | 0.18 ms | 0.04 ms |

## What still grows

- **Making a named snapshot took 26 s in that run**, in one entry, though it now walks the names once and not three times. It copies each description, and marks each record.
  Deleting one unmarks each. Spreading that over entries needs the names as they were at one version. Holding back changes to names meanwhile would
  time their callers out. A frozen `Tree` in the state would do, with a hold on the version as batches have, but a checkpoint would then encode the tree twice.
- These arrays have no data. A freeze copies one entry for every 32 to 64 series.
- `status` reads a snapshot's whole list if a changed array of it has been renamed. A purge reads all lists.

A listing already comes in pages of 256 KiB, so it takes long but holds nobody up.
