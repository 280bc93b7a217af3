# APP11: a Dask worker whose node was partly cut off failed the computation

**Found by** an independent tester (a model).

**How it showed.** One worker's node lost five of its nine links, and kept the leader's. `compute` raised `Unavailable` after 61 s, although the other worker could read everything.

**Cause.** [The review](dask-failover.md) asked only whether the node had its lease.

**Fix.** If a call fails on a node that serves, the worker has that node call all members that are in service. It leaves if some do not answer, another worker's node misses fewer, and its own still misses them after that. Counts give an order, so two workers do not leave on each other's word, and workers that are equally cut off stay and raise.

**Not done.** A call that is still waiting, or an open view, starts no such comparison. It calls every node, and a wait for a lock may rightly take hours. In one trial, tasks that read views beside the same cut gave the right sum after 71 s.

**Test.** `tests/datasets/test_dask_beside_cut_links.py`.

**Cost.** A read moves only when it fails, after about a minute. A task's `Unavailable`, `Refused` or `OutcomeUnknown` that has no reason costs one `status`, which the worker's tasks share. A worker whose node has lost one link may leave for an error that had another cause.
