# Late appends

Goes on from [a late task changes nothing](late-tasks.md), which left two cases.

## A worker that froze after it asked

| Option | Why not |
|---|---|
| Depend on the array's length | Tasks that append side by side would refuse each other, and a refused transaction has lost its rows. |
| Hold a lock from the question to the commit | The repeat waits for the frozen worker, and then both append. |
| A receipt for each task's key | Submitting the same function and arguments twice gives the same key, so the second append would vanish. |
| **A token for each worker** | Chosen. The repeat deletes the tokens of workers that the scheduler has dropped. Healthy workers never refuse each other. |

A plain append in a task is still made at least once: a worker that dies just after its commit, or wakes before its repeat, leaves the rows twice.

## A computation that has failed

The commit of a delayed write is sent inside a gate. For Dask's local schedulers, a callback closes it and waits for a commit that is under way, before `compute` raises.
On a cluster, the gate asks whether the scheduler still has the task.

A weak reference to the computation would need no callback, but the exception's traceback keeps the computation alive.

## What is left

- A client tells its scheduler of a failure only after it has raised. A commit that begins in that moment is made.
- Dask hides its callbacks while any local computation runs. One that another thread starts meanwhile has no gate.

Computing the same delayed write again is right in both cases, because of its receipt.
