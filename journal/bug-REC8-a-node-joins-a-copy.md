# REC8: a node that a copy lacked joined the copy

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A node ran without the rest of its pool when a copy of the others first started. It joined the copy, and its programs read and wrote that.

**Cause.** A node refused calls from a new address only if they brought a new branch. The copy's recovery poll comes before its branch. So the node learnt the new addresses
from the polls, and then asked there for a leader.

**Fix** (`moves.rs`). A node that is at its address on record refuses a call from an address that it does not know, unless one of these holds:

- Its lease has been renewed [since the calls began](bug-REC12-a-copy-that-starts-at-once.md), so its own pool runs.
- Since then, and in the last 3 s, it has heard, at addresses that it knows, enough voters to meet every quorum. Those elsewhere are then too few to be a pool.
- Its `seeds` name that address, or a seed has answered from an address that is not on record.

While its pool runs it [keeps no such address](bug-REC13-a-copy-leaves-its-addresses.md). It takes no address, commit or promise from a call that it refuses, and says why. Only [its own clone](bug-REC11-a-clone-misses-its-original.md) is answered. Voters do the same. Answers to its own calls count,
with [one exception](bug-REC14-a-copy-beside-a-stopped-pool.md). A node that has moved itself hears everyone. The caller's `seeds` count for nothing: a copy [may well keep the original's](bug-REC10-a-copy-takes-the-only-seed.md).

**Cost.** If most voters move at once, or two move and a third is dead, a node that stays waits until its `seeds` name a node that has moved. So does one whose directory was rebuilt on a survivor with a new address.
A new node that asks a pool which has lost most voters is not told why it is stopped.

**Tests.** `a_node_of_the_original_that_runs_alone_does_not_join_a_copy`, `a_copy_takes_nothing_from_the_nodes_that_it_lacks_and_the_original_starts_again`,
`a_node_that_stays_follows_a_pool_that_has_moved_once_its_seeds_say_so`.
