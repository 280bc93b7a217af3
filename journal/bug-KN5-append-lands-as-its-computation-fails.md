# KN5: a delayed append landed as its computation failed (partly open)

**Found by** the developers, who admitted it.

**How it showed.** `compute` raised for another task while the append's commit was on its way. A program that looked, and appended the rows anew, had them twice. In a local computation beside another thread's, the append could land at any later time.

**Cause.** A client raises without waiting for running tasks. Dask hides its callbacks from a second local computation.

**Fix.** A task that has no callback looks for its scheduler among the threads before it commits. A client notes each delayed append whose computation has failed. If that has landed, its next append of the same labels, or of rows with no index, is refused.

**Tests.** `tests/datasets/test_late_appends.py`: `a_delayed_write_does_not_land_*[threads_beside_others]` and `rows_that_landed_as_their_computation_failed_*`.

**Cost.** With no index, the next append is refused once even if it has other rows.

## What is left

The commit itself still lands, and another process that appends the rows anew is not refused. `a_commit_that_is_on_its_way_*` is expected to fail.
To stop it, `compute` would have to wait for that commit or refuse it, and a Dask client runs no code of ours between the failure and the raise that it would wait for.
A second question to the scheduler only moves the moment. Taking the rows back would lose those that others have appended behind them.
