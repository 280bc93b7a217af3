# ST10: `drain` misjudged the room, and could wait for ever

**Found by** the independent review of `817c83f`.

**How it showed.** A drain of one of four nodes at 61% was accepted, and filled the others to 98%. With one node too small, `drain` printed "left to move" without end.

**Cause.** The directory compared totals, as if stripes kept their width. The command counted as stuck only what it could explain.

**Fix.** The node that is asked first places every affected extent on paper, as repair would: in its layout if the domains have room, and else narrower. Stripes that already share a domain may go on doing so, as in repair: at first that was forgotten, and a node of such a pool could not be drained onto its replacement.
If that would take a node beyond 90%, the drain is turned down.
The directory's own check is unchanged, so old logs replay as they did. The command fails after any minute in which neither the drain nor repair has moved anything, and names a snapshot that keeps lost bytes.

The estimate takes the roomiest node for each shard, and repair takes the next on a ring. Repair also narrows a stripe only once a holder is quite full.
So an accepted drain can still take a node to 99%. It is then [relieved](bug-ST18-drain-overfills-a-node.md).

**Tests.** `engine::a_node_is_drained_onto_a_new_one_although_its_stripes_share_domains`, `engine::a_drain_is_turned_down_only_if_the_narrower_stripes_would_not_fit`, `cli::copies_that_do_not_move_are_no_progress_whatever_the_reason`, and three in `test_storage.py`.
The one with a snapshot could pass without this fix: since [ST7](bug-ST7-lost-bytes-of-old-versions.md) a snapshot's lost bytes count as lost, which is one of the reasons that the command knew.

**Cost.** A drain starts only once its node has fetched the descriptors of what must move.
