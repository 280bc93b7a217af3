# ST40: a retired node that is started heals no lost bytes (open)

**Found by** an independent tester, who followed up a cost of [ST33](bug-ST33-drained-while-it-starts.md).

**How it shows.** One of nine nodes dies and is retired with `drain`. Three more die, and 18 MiB are lost. The retired node's disk still has shards that would heal 12 MiB of them.
`status` says to bring back a node that held them, and the [runbook](../docs/runbook.md#when-nodes-are-lost) that they then heal by themselves. The node is started, and nothing heals, in 4 of 4 runs, the longest of 90 s.
They heal after `drain --cancel`, also when that comes 90 s late. `status` does not name that step, so an operator may overwrite bytes that could have been saved.

A node that dies with the last copy that is on record is not affected: it cannot be retired, and its bytes heal when it starts.

**Cause.** Since ST33, a node that was retired while down stays drained when it starts, and a drained node's shards are not taken back.

**Why it is open.** It was found late, and no fix was tried. Repair should read a running drained node's shards for extents that are lost.

**Test.** `test_storage.py::test_starting_a_retired_node_heals_the_lost_bytes_that_it_holds`, which is expected to fail.
