# DS96: delayed appends that were another call's arguments were refused

**Found by** an independent tester, as a suspicion that a developer then reproduced.

**How it showed.** Without `distributed`, `dask.delayed(report)(*jobs).compute()` appended one of six steps, and raised "has gone first". So did `optimize_graph=False`.

**Cause.** [DS61](bug-DS61-delayed-appends-shuffled.md) orders the appends in their optimizer, which Dask calls only for the collections that it is asked to compute.

**Fix.** The first delayed append also registers a callback, which orders those of a graph as a local scheduler starts on it.

**Test.** `tests/datasets/test_given_values.py`: `delayed_appends_keep_their_order_in_any_graph`.

**Cost.** From then on, each local computation of that process looks through its keys once. Dask shows callbacks only to one computation at a time. In one that runs inside or beside another, such appends can still overtake each other, and then raise.
