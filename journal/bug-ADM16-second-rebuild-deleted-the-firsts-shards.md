# ADM16: a second rebuild from one log deleted the first one's shards at once

**Found by** an independent tester (a model), on `bfc7fe74`. CI showed that the first fix was incomplete.

**How it showed.** A rebuilt pool took a write. The operator went back to the older log, and then changed their mind. The write raised `RangeLost`, despite `rebuild_hold_s`.

**Cause.** The hold covered shards whose incarnation was below the rebuild's first. Two rebuilds from one log use the same incarnations.

The first fix listed the series that a process found at its start, and dropped the list at any deletion outside a hold. Every start deletes the last process's temporaries, before the node has heard
of the rebuild. So the list was always dropped at the first start after one. The test passed when that start was too short for a verdict, or gave the writer its old incarnation again.

**Fix.** The store notes each series as it reads an earlier process's files, also a file that it reads late, and never forgets one (`ShardStore::has_inherited`). The hold covers all of those.

**Tests.** `faults/test_rebuild_hold.py`. `a_node_that_starts_before_it_hears_of_a_rebuild_keeps_its_shards` ends the writer's incarnation, so it does not depend on the order of joins.

**Cost.** A node that restarts during the hold keeps all that it has then until the hold ends, also what was written after the rebuild. Each series that a node starts with keeps its id, 12 bytes, in a tree in memory.
