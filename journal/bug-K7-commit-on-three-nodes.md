# K7: a commit that only three nodes had recorded was confirmed

**Found by** the independent review of `817c83f`.

**How it showed.** Three of six nodes were frozen, and a commit returned. After a power cut, two old disks and a late third voter, the pool read the value from before it, with no error.

**Cause.** The leader waited 1 s for a fourth record, and then answered all the same. And a non-voter that was found to be down left the panel at once, so that there was nobody to wait for. But that
news was itself on three disks alone, and the poll, which had not heard it, took that node's word that nothing more was committed.

**Fix** (`watermark_flush.rs`). No answer is given without the fourth record. The end call then ends in `OutcomeUnknown`, and `outcome`, whose answer is held in the same way, raises `Unavailable` until the record exists.
A node that is down leaves the panel only once four voters have had that news, so a pool that has lost nodes one after another still commits with two more down. While voters are being replaced and there is no panel, any four of them are needed.
A leader that cannot reach the panel itself asks through the voters that keep up.

A voter has had the news only once its watermark has, since that is where a poll reads the membership. At first its log was enough, and two voters that died
just after logging the news still hid a commit. So each Raft message says which membership its sender has saved, and the leader credits it with no more.

Reads of such a commit [are held too](bug-CON12-read-before-the-fourth-record.md).

**Cost.** Availability with three or more nodes out at once: if two are voters, and half of the panel is out too, commits wait until a node returns or a non-voter has taken a vote, which takes some seconds. If no non-voter is left,
they wait for a node to return, or for the operator to drain the dead ones. Lost racks count by their nodes: in simulated pools of 6 to 10, that was a wait of 5 to 7 s in two cases of five, and for good where three nodes were left. Two nodes down stop nothing, in a pool of any size that survived it before.

**Tests.** `test_a_commit_that_no_fourth_node_has_recorded_is_kept_or_not_acknowledged`; `with_any_two_nodes_down_the_others_commit_also_after_earlier_losses`;
`a_node_that_is_down_is_waited_for_until_four_watermarks_say_so`; `a_commit_is_not_confirmed_until_a_fourth_node_has_recorded_it`, which replaces a test that demanded the confirmation after 1 s.
The history checker's last episode destroys all but three nodes, and then overwrote the lost ranges with those three alone, which is this very bug. It now reads as before, and
starts one node with an empty disk before it overwrites.
