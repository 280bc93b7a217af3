# DIR27: a silent node's versions were given up for too little of the directory's memory

**Found by** an independent tester, who was looking into the deaths in the record checker's seed 9808.

**How it showed.** A node was paused, and kept half a MiB of the directory. A user who was at their share created an array with 1 MB of attributes. That raised `NoSpace` after 2 s,
and a reader on the paused node died of SIGBUS. Without that call it lived. No stored data was lost.

**Cause.** A shortage did not say what the change lacked. Every change to the catalog was taken to need 64 KiB, a split to need 64 entries, and lifting any one of a user's limits to be enough.

**Fix.** Each check states its `Need`: the limit and the amount. While anything is kept for a silent node, a check that a release may satisfy notes its need and passes for now, so that the
later checks are made too. Just before the change would show, `check_deferred` stops it, and the leader hears of all its needs. It releases only if all would then be met.
A change with a need that no release can meet is answered as if no node were silent.

**Tests.** The case `attributes` of `test_a_change_that_is_refused_in_any_case_takes_no_directory_memory_from_a_paused_node`. In the directory's `lapses.rs`,
`kept_versions_go_for_a_change_to_the_catalog_*`, `kept_versions_go_for_a_split_*`, `nothing_is_given_up_for_one_of_two_limits` and `a_change_that_a_release_makes_room_for_waits_for_it`.

**Cost.** Part of format 7: entries of format 6 wait or fail as they did, by `waited_in_format_6`. What a split needs is reckoned from the entries that it has yet to cut, each box of the write by itself,
and for a bounded number of steps. So a write of many boxes across the same entries may be refused although a release would just have been enough. A write that is sent in several records, or that splits
several arrays, is judged one at a time, as in [K20](bug-K15-release-for-a-write-that-cannot-fit.md).

**Seed 9808 itself** did not show this. There commits waited to split entries, and the kept versions took over half of the directory. [The consistency model](../docs/guarantees.md) gives such commits the room.
