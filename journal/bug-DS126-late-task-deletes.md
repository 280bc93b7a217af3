# DS126: a task that was given up still deleted, truncated and renamed (partly open)

**Found by** an independent tester of the clients and connectors.

**How it showed.** A worker froze, and the scheduler dropped it. The task's repeat succeeded, and the job appended a row. The first task then woke, and its `delete`, `truncate` or `rename(replacing=)` destroyed that in silence.

**Cause.** Since [DS111](bug-DS111-nested-helpers-of-a-late-task.md) a task asks the scheduler before it writes or edits attributes. Changes to names and lengths take no lock, and never asked.

**Fix.** Those three take the newest version, ask, and are refused if the array has changed since. So a pause after the answer does no harm.
If they are refused, the task asks again and makes the change with no such condition, so that others' writes cannot hold it up.
`move`, `purge` and `delete_snapshot` only ask. A write that was given up still deletes its own hidden arrays.

**Tests.** `test_a_task_that_was_given_up_destroys_nothing` and `test_a_task_deletes_truncates_and_renames_as_any_program_does`, in `tests/datasets/test_dask_clusters.py`.

**Cost.** In a task, a lookup and a round trip to the scheduler for each such call.

## What is left

A change with no condition still goes through if its worker freezes between the answer and the request, and stays frozen until it is dropped. The first test's case `any change after it asks` is expected to fail.
The directory takes no condition for `move`, `purge` or `delete_snapshot`, and one would change the protocol. That was not tried.
The second try of the other three has none on purpose: with one, an array that others keep writing could never be deleted from a task.
