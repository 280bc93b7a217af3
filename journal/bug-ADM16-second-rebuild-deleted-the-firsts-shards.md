# ADM16: a second rebuild from one log deleted the first one's shards at once

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** A rebuilt pool took a write. The operator went back to the older log, and then changed their mind. The write raised `RangeLost`, despite `rebuild_hold_s`.

**Cause.** The hold covered shards whose incarnation was below the rebuild's first. Two rebuilds from one log use the same incarnations.

**Fix.** It also covers every series that the node's flash had when its process started. A node cannot change histories without a restart.

**Test.** `faults/test_rebuild_hold.py`.

**Cost.** A node that restarts during the hold keeps all that it has then until the hold ends, also what was written after the rebuild.
