# KN10: a voter that had been replaced made a second quorum

**Found by** the developers, as a limit of [their design](duplicate-nodes.md). It had never been tried.

**How it showed.** A voter of five was frozen, and a copy of its disk was started at its address. The copy committed with two others. Then those three were cut off, and the original woke beside the other two.
It stopped within a moment, as it should, but had first helped them to elect a leader and commit an entry. When the network healed, each side called the other another history, and the pool never
answered again (3 of 3 runs). A read in that moment could have been given old values; none was. The other order was safe: a copy that starts on the minority's side is never admitted.

**Cause.** A replaced process was trusted to stop by itself. Its peers knew of its successor, and still took its votes.

**Fix.** Every message carries its sender's instance and incarnation. A node that knows of a later process of that id takes no Raft message, snapshot or answer from the earlier one (`Shared::is_replaced`).
It is the very condition on which a process stops, so no process is shut out that would have gone on.

**What is left.** The copy votes from its admission, and a peer knows of it from its `Join`, two entries later in these runs. If a partition begins between the two, and leaves the original with two voters
that lack the `Join`, there are two quorums. Closing that needs the instance in the `Admit` entry, and a fence by entries that are not yet committed. A stray copy, or a late request of a dead process, could then
silence the sound voter. That was not built. A machine that is copied with its memory has the same instance, and nothing can tell the two apart.

**Test.** `faults/test_clones_across_a_partition.py`.

**Cost.** Up to 21 bytes in each message of the directory.
