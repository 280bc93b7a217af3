# DS105: a graph with two persisted appends raised `TypeError`

**Found by** an independent tester of the Python package. The fix of [DS96](bug-DS96-appends-as-arguments.md) had caused it.

**How it showed.** `dask.compute(*dask.persist(*jobs))` raised on every local scheduler, although the rows had landed. The tester also found a rest of DS96: with the scheduler `"processes"`, `checkpoint(*jobs)` raised "has gone first".

**Cause.** The callback knew an append by its key. A persisted one keeps that key, but is no task. One that Dask has fused with another task is a task, but has lost the key.

**Fix.** An append's function knows its own key, and the callback looks for that function, in fused tasks too.

**Tests.** `tests/datasets/test_given_values.py`: `persisted_appends_can_be_computed_with_later_ones` and `delayed_appends_keep_their_order_when_they_are_fused_*`.

**Cost.** None.
