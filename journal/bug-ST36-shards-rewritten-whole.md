# ST36: the store held a whole shard in memory to write it anew

**Found by** the author of the fix to [ST22](bug-ST22-copies-in-parts.md), by reading. The second case was found while fixing the first.

**How it showed.** In tests of the store, as one read of a whole shard. Since ST22 a node of 64 MiB may hold a copy of up to 64 MiB, so that read could get it killed. No real node was seen to die of it.

**Cause.** The store writes a shard anew when its slab's file is deleted, and when a crash has left two copies of it. Both read all of it at once. The second happens at start-up, and so would have happened at every start.

**Fix.** A shard of over 1 MiB is rewritten in parts of 1 MiB. One that is deleted meanwhile stays deleted.

**Tests.** The store's `a_large_shard_is_copied_out_of_a_deleted_file_in_parts`, `a_large_shard_that_a_crash_leaves_twice_is_put_anew_in_parts` and `a_shard_that_is_deleted_while_it_is_copied_out_stays_deleted`.

**Cost.** A shard that a crash has left twice is read once more, to choose the copy.
