# Finding things by text search

Can a newcomer find a mechanism by its usual name? A reader who had never seen the code searched `crates/`, `python/` and `docs/` for ten,
looking at the five files with the most hits, and at hits in file headers, function names and the [map](../docs/architecture.md).

| Where is | Searched for | Result |
|---|---|---|
| a lost shard repaired? | repair | Found who chooses at once. `maintenance/repair.rs` took a second search: the map left it out. |
| a program's memory bounded? | memory limit, budget, cap | Found, by the map. |
| the fsync, and what a commit waits for? | fsync, fdatasync | **Only the system call.** The rest said "sync", which `async` drowns, and "protected". |
| erasure coding done? | erasure, Reed–Solomon | Found, by the map. **Misread** first: the top hit in the code is `flush_erasures`, which clears slots. |
| the metadata snapshot made and installed? | install snapshot, metadata snapshot, log compaction | Found, by one hit in a comment. |
| garbage collected, and what keeps a version? | garbage | Found. **Misled**: `pins.rs` said that nothing but pins keeps a version. Named snapshots and batches do too. |
| a lock checked for conflicts and deadlock? | deadlock | Found. |
| a page fault served, and prefetch decided? | page fault, prefetch | Found the trap. **"Prefetch" led to the gateway and the codec**, and not to `paging`, which said "reads ahead". |
| a dead node detected and fenced? | failure detection, dead node, heartbeat, fence | Found, by the last two. |
| a checksum verified, and what if it is bad? | checksum | Found. The quarantine took a second search. |

So eight were found by their own words, two of them after a wrong turn, and two only by reading the map's tables. The headers of these files
and the map now have the usual words, and the slots of a slab's table are said to be *cleared*. The trial has not been repeated with a new reader.
