# ST6: `drain` returned while other nodes' open transactions needed the node

**Found by** the independent review of `817c83f`.

**How it showed.** Three drains returned in 0.3 s under a job with 960 MiB uncommitted. With the three switched off, its end call failed. Also, an open
`update` of a scratch array was refused once its holder had been drained and switched off.

**Cause.** The directory lists only committed shards, and a drain waited only for those and for the node's own writers. The `update` gave its locks up
after 1.5 s, and would first have asked for the new location after 2 s.

**Fix.** Each heartbeat says for which version of the membership the node's transactions are topped up, and a drain ends only once every node has passed its
start. That counts placements in flight and transactions in their end call, but none that has failed, has ended, or has outlived its node's lease (until [ST32](bug-ST32-views-of-aborted-writes.md)). The top-up goes on looking while an extent lies
on a draining node. A writer asks where its bytes are now before it gives its locks up.

**Tests.** `test_storage.py::drained_nodes_can_be_switched_off_under_a_transaction_of_another_node`,
`test_storage.py::switching_a_drained_node_off_does_not_refuse_an_open_update`, `directory::a_drain_waits_for_the_open_transactions_of_other_nodes`,
`engine::a_transaction_whose_lease_has_ended_holds_up_no_drain`.

**Cost.** One more field in the heartbeat. A drain takes as long as the top-ups. If one cannot be done, for lack of flash or after three losses, all drains wait until that transaction ends.
A node that goes down while it drains is a loss like any other to open transactions, and its drain does not wait for them.
A writer that is cut off keeps its locks for up to one second longer, if the directory is slow too.
