# K16: a silent node's versions were given up although that freed nothing

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** An owner was at their share of flash because of a snapshot, and a node was paused. The commit was refused, and the paused node's readers lost the versions of other arrays.

**Cause.** [K14](bug-K14-half-full-directory.md) reckoned that a release frees all that silent nodes are charged for. A snapshot, a batch or another reader may keep the same bytes, and root's readers
pay from the same account. A write that was short of a holder's flash got a release with no reckoning at all.

**Fix.** Before it logs a release, the leader adds up the old bytes that no snapshot, batch or reported pin sees. It releases the versions only if that lifts a limit at which a change is waiting, or
is at least one shard of a write that finds no holder. Otherwise such a write gets only the uncommitted shards of silent nodes, by a new entry, `ReleaseShards`. If there are none, that harms nobody.

**Cost.** A pass over the old versions, five times a second while something waits and a node is silent. A commit that a release cannot help still waits for its 8 s before it raises `NoSpace`:
the log's entries are answered as before, so old logs replay as they did. The log has one new kind of entry.

**Tests.** `kept_versions_are_not_given_up_for_room_that_a_snapshot_holds_too` and `only_the_shards_go_for_flash_if_a_reader_keeps_the_versions_too`.
