# PRG9: a repeated task updated twice through a scattered array

**Found by** an independent tester (a model).

**How it showed.** A task gave its array to a subtask by `scatter`, and was retried. The update was made twice. So it was if the subtask called `connect` (LBL2).

**Cause.** The submitter's run travelled inside the pickled pool, so every other way to come by a pool lost it.

**Fix.** It travels with the task. Each graph that a task sends is annotated with its run and those above it, and pools carry nothing. Dask has no hook for a submission, so `Client._graph_to_futures` is wrapped, whichever of the two packages is imported first.

**Tests.** `tests/datasets/test_rerun_tasks.py`: `a_retry_is_refused_*` with `scattered`, `subtask that connects` and `subtask's subtask`; `subtasks_are_followed_*`; `a_retry_is_not_refused_for_the_subtask_of_another_task`.

**Cost.** One annotation on each subtask, of at most 256 runs.

## What is left of LBL2

- A program that a task starts has no worker, and so no way to the scheduler. The environment could carry one, but all the tasks of a worker share that. `a_retry_does_not_repeat_the_append_of_a_program_*` is expected to fail.
- A worker that has not imported saltpan runs no code of ours as it submits. The scheduler is told the submitting task, but keeps only a priority from it.
