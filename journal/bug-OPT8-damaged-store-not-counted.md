# OPT8: `status` stayed `healthy` after reads had found archived bytes lost

**Found by** an independent tester (a model).

**How it shows.** A chunk of a store is damaged, and reads raise `RangeLost` on every node. `lost_bytes` stays 0, and no alert fires.

**Cause.** A failed fetch went only to its reader.

**Fix.** The reader's node checks the chunks of the failed read, and logs the bad ones (`Gate::BadChunks`). The loss report counts their bytes wherever a kept version maps them, so `status`, the alert and schedules all see them, and an overwrite ends it.
The leader's node reads them again every three seconds, and clears those that are back. Begins ignore the record, so a file that is put back reads at once. A counter on the node was the other option: it ends with a restart, and no schedule could ask it.

**Cost.** One log entry for each finding, and at most 4,096 records. Nothing scrubs a store, so a chunk that nobody reads is not known to be lost.

**Tests.** `archives/test_damaged_stores.py`.
