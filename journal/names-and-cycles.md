# Names, import cycles, and where tests lie

**Problem.** Eight structs were called `Batch`, "stranded" had three meanings, eleven groups of files imported each other, and a test's folder told only how it came to be written.

**Names.** `Batch` is the user's batch. The others are `PageSet` (paging), `HeldPages` (the pager), `LogWrite` (consensus), `MergedRead` (compaction), `ReadQueue` (shard reads) and `FlushWork` (flash).
The pager's variables still say `batch`. "Stranded" is an extent that found no flash. The history checker's fault `stranded` is now `one-voter`; older records and entries have the old name.

**A quota's refusal.** The directory searched an error's wording to learn that no release could help a change. Returning `Reason::Quota` from the check was the obvious cure, but restores retry on that
reason, so every other path would have had to strip it again. The check now notes its refusal beside the unmet needs, and the errors are as they were.

`once_unpinned`, in the engine, still compares a message with that of `Limit::OldVersions`. A type for it would change the directory's answers and the stored outcome of a refused batch.

**Cycles.** Eight went by moving one function, constant or type. Three are left:

| Files | Why |
|---|---|
| The engine's `transaction/`, eight files | An open extent knows its writer's state, which knows the forks, which hold extents. Moving `read_only_id` freed only `begin.rs`. |
| The gateway's `arena.rs` and `reclaimer.rs` | The arena owns the reclaimer, which calls back into it. |
| The directory's `arrays/mod.rs` and `doubts/mod.rs` | `Arrays::check_not_in_doubt` reads the private fields of `Doubts`. |

**Tests** are filed by subject, under their old file names. The same 3,595 were collected before and after. `tests/regressions/` had seven lint exemptions for all its files; each folder now names the files and rules that need one.

## Before 0.4

The features of 0.4 added cycles again, since nothing checks for them: 22, by a script that follows `use` and leaves out a module's imports from its parents. Eleven went by moving one function or type. Eleven are left:

| Files | Why |
|---|---|
| The engine's `node.rs` and 60 others | `Node` holds the queue of begins, the cache of maps and the catalog of unsaved steps, and what those keep holds the node. No move ends that: each needs a narrow interface in place of `Node`. |
| The client's and the gateway's mailboxes; the codec's filter and its vector code; Zarr's elements and JSON | Each pair was being changed for speed or for a wrong answer at the time. |
| Three in `proto`; the preloaded library's file log; the fake host and its world | Types that name each other. |
| `Pool.clone` and `housekeeping` | The method's name is fixed, and it is built on a restore's code, which takes a pool. |
