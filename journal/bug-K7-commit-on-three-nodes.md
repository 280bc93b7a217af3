# K7: a commit that only three nodes had recorded was confirmed

**How it showed.** Three of six nodes were frozen, and a commit returned. After a power cut, two old disks and a late third voter, the pool read the value from before it, with no error.

**Cause.** The leader waited 1 s for a fourth record, and then answered all the same. And a non-voter that was found to be down left the panel at once, so that there was nobody to wait for. But that
news was itself on three disks alone, and the poll, which had not heard it, took that node's word that nothing more was committed.

**Fix** (`watermark_flush.rs`). No answer is given without the fourth record. The end call then ends in `OutcomeUnknown`, and `outcome`, whose answer is held in the same way, raises `Unavailable` until the record exists.
A node that is down leaves the panel only once four voters have had that news, so a pool that has lost nodes one after another still commits with two more down. While voters are being replaced and there is no panel, any four of them are needed.
A leader that cannot reach the panel itself asks through the voters that keep up.

Reads are not held. A begin may see a commit whose end call said `OutcomeUnknown`, as it always could.

**Cost.** Availability with three or more nodes out at once: if two are voters, and half of the panel is out too, commits wait until a node returns or a non-voter has taken a vote, which takes some seconds. If no non-voter is left,
they wait for a node to return, or for the operator to drain the dead ones. Two nodes down stop nothing, in a pool of any size that survived it before.

**Tests.** `test_a_commit_that_no_fourth_node_has_recorded_is_kept_or_not_acknowledged`; `with_any_two_nodes_down_the_others_commit_also_after_earlier_losses`;
`a_commit_is_not_confirmed_until_a_fourth_node_has_recorded_it`, which replaces a test that demanded the confirmation after 1 s.
