# APP10: a bad disk under spilled memory ended a job

**Found by** an independent tester (a model).

**How it showed.** A node's disk garbled its reads, or failed them. The rank that had spilled there died of SIGBUS, and the job was not restarted.

**Cause and fix.** Those of [APP7](bug-APP7-failed-reads-ended-a-job.md). A temporary's lost bytes also count as the pool's fault, since a restart makes them anew. An array's do not.

**Cost.** None beyond that. The rank still waits until its load is given up: with failing reads the job ended after 140 s, on a machine with eight times as many runnable threads as cores.
With garbled reads, the rank's last message still blames a loss of contact.

**Tests.** `test_a_job_leaves_a_node_whose_reads_fail[disk]`.
