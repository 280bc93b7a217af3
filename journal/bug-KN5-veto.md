# KN5: a delayed write landed after `compute` had raised on a cluster (fixed in part)

**Found by** the developers, who admitted it.

**How it showed.** Another task failed while the write's commit was on its way. The program saw no rows after the error, and they then appeared.

**Cause.** The task had asked its scheduler, and nothing that the client did later could stop it.

**Fix.** The commit depends on the absence of a hidden array, its veto. The client makes that as it hears of the failure, in its event loop, and so before `compute` raises. It deletes the veto when it sends the write again, since Dask may hand the new computation the old one's running task. A run that a veto refuses asks to be rescheduled. When it raised instead, 4 of 100 immediate repeats of `compute` got that error.

**Tests.** `tests/datasets/test_late_appends.py`: `a_commit_that_is_on_its_way_does_not_land_once_a_cluster_has_raised`, `a_write_is_computed_again_while_*`, `a_vetoed_run_*` and `a_failed_computation_does_not_refuse_*`.

**Cost.** One lookup for each delayed write on a cluster. A failed `compute` makes one commit before it raises, and waits up to 10 s for a pool in trouble. Each of its delayed writes leaves an empty hidden array for a day.

## What is left

| Case | Why there is no veto |
|---|---|
| A future raises | Its caller still holds the graph. `retry`, or a sibling future, runs the same tasks and sends nothing, so no code of ours could lift a veto. `*_once_a_future_has_raised` is expected to fail. |
| The write was sent before, as a future or by an interrupted `compute` | A dropped future may still be wanted, as after `fire_and_forget`. An independent tester (a model) showed this case. |
| Ctrl-C on a cluster | It is raised in the caller's thread, and the event loop hears of it later. |
| A local computation beside another thread's | Dask calls none of our callbacks. |

**ARR7.** An independent tester (a model) found a gap that stays open. `Veto._graphs` never forgets a graph that was sent as a future, so no later failed `compute` of that write makes its veto. Up to 3 of 25 commits then landed late.
