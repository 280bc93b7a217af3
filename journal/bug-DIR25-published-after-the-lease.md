# DIR25: a view lost its bytes if its commit was published after its node's lease had ended

**Found by** an independent tester, by reading.

**How it showed.** A transaction was too large for one record. Its node was cut off while the directory published it, and another writer then overwrote the range. The node came back, and the commit succeeded.
A read through the transaction raised `Unavailable`, and a view would have given SIGBUS. Simulated.

**Cause.** The directory keeps the versions up to a lapse for the silent node. Publishing goes on without that node, so the commit's version can come after them, and be collected before the node pins it.
The pin on the staged records, which is from before the lapse, kept the bytes. But the node dropped it when the commit succeeded.

**Fix.** That pin stays until a heartbeat's answer shows that the node still had its lease at the commit's version. If the lease has ended instead, it stays for as long as the transaction.

**Cost.** While its view is open, a large commit's staged entries are collected a heartbeat later, up to 0.4 s.

**Test.** `engine::a_view_outlasts_a_commit_that_is_published_after_its_node_has_lost_its_lease`.
