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

## Named snapshots

Making one took 26 s in that run, in one entry. Spreading it over entries needs the names as they were at one version.

| Option | |
|---|---|
| Hold back changes to names meanwhile | Their callers would time out. |
| Let the snapshot be a frozen catalog, and list nothing | Every checkpoint would encode a tree for each snapshot, and each write would have to ask which snapshots hold its array. |
| **A frozen tree while it is made, and the old record of each array that changes before it is listed** | One large snapshot at a time, so a checkpoint encodes two trees at most. |

Its command is sent again until it is done, so it takes its user's turns in the log. It has no name until then, and is discarded if its transaction is refused. Deletion removes the name at once,
and the leader's own entries let the arrays go. The test's model is the snapshot that the first entry would have made with no limit on its steps. It found that a snapshot that was given up
left its purged names charged. The tree's model found that a listing which skips unchanged groups came back empty if the root itself was unchanged.

## What still grows

- These arrays have no data. A freeze copies one entry for every 32 to 64 series.
- A restore names each array at the top of the pool in one entry ([DS97](bug-DS97-restore-of-very-many-arrays.md)).

A listing already comes in pages of 256 KiB, so it takes long but holds nobody up.
