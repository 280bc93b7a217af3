# QRM2: a drain waited for a vote that could never move

**Found by** an independent tester (a model), in the fixes of OPS2 and OPS5.

**How it showed.** The only node of a failure domain lost its drive. From then on, `drain` of any other node failed after a minute, although that node was drained and five voters answered.

**Cause.** The command waited until the votes were spread as the leader wanted, and the leader wants every node that is not down.

**Fix.** A drain waits only for the number of voters. Neither it nor `status` expects a vote to reach a node with a failed drive. That drive keeps the pool `degraded` by itself.

**Tests.** `tests/operations/test_drain_beside_a_broken_voter.py`.

**Cost.** None.
