# ST40: a retired node that is started heals no lost bytes

**Found by** an independent tester, who followed up a cost of [ST33](bug-ST33-drained-while-it-starts.md).

**How it showed.** One of nine nodes dies and is retired with `drain`. Three more die, and 18 MiB are lost. The retired node's disk still has shards that would heal 12 MiB of them.
`status` says to bring back a node that held them, and the [runbook](../docs/recovery.md) that they then heal by themselves. The node is started, and nothing heals, in 4 of 4 runs, the longest of 90 s.
They heal after `drain --cancel`, also when that comes 90 s late. `status` does not name that step, so an operator may overwrite bytes that could have been saved.

A node that dies with the last copy that is on record is not affected: it cannot be retired, and its bytes heal when it starts.

**Cause.** Since ST33, a node that was retired while down stays drained when it starts, and a drained node's shards are not taken back.

**What was considered.** The directory could list the node as a holder again. But `drain` has said that it can be switched off, and bytes that had healed would then be lost a second time.

**Fix** (`maintenance/salvage.rs`). The node stays drained, and is never listed. Every 2 s it looks for lost extents that lack a shard which it has.

- If the shards in service and those of the drained nodes that run are enough, it repairs the extent, and publishes that as any repair does.
- Otherwise it gives its shard to a node in service that holds none of that extent, if the directory says that this would be taken back. That node reports it as it would one from a disk that has returned.
  So part of a stripe heals too, and the rest if another disk follows.

It deletes its own shard only when the directory calls that garbage, as before.

**Tests.** `test_storage.py::test_starting_a_retired_node_heals_the_lost_bytes_that_it_holds`. Those in the engine's `retired.rs` demand that as much heals as with `drain --cancel`,
that the node stays drained, and that the bytes outlast its being switched off: for stripes, copies, parts of stripes, two retired nodes, and extents that are too large for the node's memory.
Another cuts its power while it heals and the lost nodes return. That passes on 100 seeds.

**Cost.** No format or message has changed. A drained node that still has shards asks about each of their series every 2 s. The bytes heal one extent at a time, and only as far as the nodes in service can take them:
if those are too few or too full, it still takes `drain --cancel`.
