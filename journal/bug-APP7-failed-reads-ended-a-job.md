# APP7: a job ended when one node's reads failed (fixed in part)

**Found by** an independent tester (a model).

**How it showed.** One of a job's three nodes lost its links to four of the ten. After a minute its rank raised `Unavailable` or died of SIGBUS, and the job ended with no restart.

**Cause.** Only begins and commits told the launcher that the pool had failed them. They do so by a call on the rank's seat, which a thread that is stopped in a fault cannot make. Any other failure counted as the rank's own.

**Fix.** A failed load, copy or repeatable call now sends the launcher one datagram (`client/team/complaints.rs`). A rank that fails in the same step is restarted.
If a read failed, the job also leaves that node at once, since a second chance would take another minute. It leaves one node at each restart, and never the last.
The nodes' protocol is unchanged, and a post of an earlier launcher means what it did.

**Cost.** An outage of the whole pool that outlasts a read costs the job one node until its next restart, where it used to end the job.
A program that survives such an error, and then fails by itself in the same step, is restarted before the job ends.

**What is left.** Through other nodes `status` still says `healthy`, since it has only the asking node's view of the links. `test_status_tells_of_a_node_that_is_cut_off_from_some` is expected to fail. No fix was tried.

**Tests.** `test_a_job_leaves_a_node_whose_reads_fail[links]`, `test_a_failed_call_excuses_a_rank_only_in_its_own_step`, `a_job_leaves_one_node_at_most_for_failed_reads`.
