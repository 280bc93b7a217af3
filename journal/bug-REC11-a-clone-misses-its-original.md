# REC11: a clone did not find its original in a stopped pool

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Most voters were down, and a copy of a running node was started at another address. Both went on running as that node.

**Cause.** [The fix of REC8](bug-REC8-a-node-joins-a-copy.md) made the original refuse the clone's poll. The clone took that for a deserted address, which ends its fence. No release had this.

**Fix** (`service.rs`). A node answers the poll of a process with its own id, even if it learns nothing from it.

**Cost.** None.

**Test.** `a_clone_finds_its_original_in_a_pool_that_has_stopped`.
