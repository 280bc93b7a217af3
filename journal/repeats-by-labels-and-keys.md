# A repeat is known by its labels or its key (KN5, LBL2)

## The problem

Two bugs had survived seven fixes between them.

- **KN5.** A delayed append's commit could land after its computation had failed. A program that then appended the rows anew had them twice. The fixes tried to stop that commit (a veto) or to remember it (stragglers), and each left cases: futures, Ctrl-C, another process.
- **LBL2.** A task that Dask ran again repeated the appends of its subtasks, its actors and its programs. The fix wrapped Dask's client to annotate subtasks, which reached no program, and no worker that had not imported saltpan.

Both tried to know what Dask was doing. Neither asked whether the pool had the rows.

## The rule

1. A dataset's append is refused, under its lock, if a label of its index is stored.
2. An append or an update may have a `key=`, whose receipt is in the same commit. A key that comes again is refused.
3. Where nothing else would catch a repeat, one of these is required in the first run: for a delayed append, and in a subtask, an actor or a worker's child. A task's own commits keep the scheduler's record, and need nothing.

So a late commit may land, and does no harm. `_subtasks.py`, `_veto.py`, `_stragglers.py` and half of `_submitted.py` are gone.

## A retry that skips what is stored (DAT21)

The scheduler's record raised `NotRepeatable` for every change of a rerun. A task that took that for "stored already", as the guide says, lost its new rows.

| Option | Result |
|---|---|
| Leave labelled appends to their labels | A task's own append whose label comes from a clock or from the last stored one is doubled, which was refused before. Unlabelled rows are still lost. |
| Refuse a rerun as many changes as were made | It guesses that they come in the same order. |
| **The record raises `NotRepeatable` only for a run's first change, if that has no labels, and `ValueError` for others. A run that has met a stored label goes by its labels.** | Skipping works with labels, and cannot hide a refusal of anything new. |

A rerun that first looks at what is stored, and appends only the rest, makes the calls of one that computes its next label. It is refused until it has keys.

## Where receipts live

| Option | Result |
|---|---|
| A hidden empty array for each key, made by the commit's revision | A part of a batch takes no revision, and subtasks are mostly parts. Each key would also cost an array's record, and lengthen the scan for abandoned stages. |
| A set in the array's record | New stored state, a field in every commit, and its own rules for staging, aborts and charges. |
| The array's `storage` text | Every commit rewrites all the keys, and appenders refuse each other. |
| **A sparse hidden array for each user and array, used as a hash table** | The key's bucket is one more `update` range. Atomicity, turns between equal keys, batches, protection and quotas are then those of any bytes. The directory only reserves the name, and deletes the table once its array is gone. |

A bucket has eight receipts of 16 bytes, and there are 2^32. By the Poisson estimate, the chance that any is full is 2% at a billion keys, and that raises `NoSpace`.
Keys are per user, since a shared table would need the rights of its array, through every `chmod`.
A dataset's table goes with its group, because an append along another axis replaces the variables. Its receipts are salted with the first variable's origin, so `mode="w"` starts afresh.

## Telling where a commit comes from

| Place | Sign | What failed |
|---|---|---|
| A subtask | The scheduler gives it a fraction as its generation. If a thread submitted it, only workers' clients want it. In a cluster inside the client's process, which shares one client, a task's new thread is given the task's key, so Dask marks its subtasks too. | Annotations need saltpan in the submitter. Asking only the scheduler misses a subtask that runs on after its parent has failed. |
| An actor | Its worker has actors, and the thread is no ordinary task's. | An actor is not told who calls it, so the client's calls need keys too. |
| `Client.run` (DAT25) | Dask's `run` is on the stack, or this is one of a worker's background coroutines. | Like an actor it is not told who calls it, so the client's calls need keys too. |
| A detached program, and a program's subtask (DAT25) | `DASK_CLIENT_NAME`, which a worker or its program sets when it imports saltpan. Dask then names their clients like a worker's, so the rule for subtasks holds. | A worker in the user's own process sets nothing, since the variable would outlast the cluster. |
| A program | An ancestor holds a worker's `.dirlock` file open. | The variable alone needs saltpan in the worker, and `env={}` sheds it. `/proc/PID/task/TID/children` would tell a task's child from the client's where both share a process, but not every kernel has it. |

These read Dask's internals. `test_rerun_tasks.py` fails if those change.

## What gives the pool the same calls

- `a[:] = a[:] + 1`. The scheduler could record it, and the pool can see that the rerun has read the range and assigns other values. But so does a task that loads its checkpoint, works on, and saves it again, which is the right way to survive a rerun. Refusing one refuses both.
- An append whose key, or in a subtask whose label, is computed from what is stored or from a clock. The repeat is a new, valid change.
- A task of the client's that appends with no key and no labels, runs on after its computation has failed, and is then submitted anew. That is two appends, as when both are meant.
- A program that has not got the variable, and no longer descends from the worker (`ssh`, another PID namespace) or whose worker has `use-file-locking` off. It is any program.
- A subtask of a program that names its `Client`, or where neither it nor its worker has imported saltpan. That is any client.
- A subtask that a worker's coroutine, or the thread of a worker without saltpan, hands to `fire_and_forget`: nothing says who submitted it once that client has dropped the future. In a cluster inside the client's process, the same goes for any that a coroutine or an actor submits.

The other way round, a program that the client starts beside `Client(processes=False)` looks like a task's, and is refused until it has a key.

## A failed write that was computed again at once

It sometimes raised `Unavailable`. A run that found itself released raised that, and Dask gives a run that is still going to the next computation of its key, error and all. It now asks to be rescheduled, which Dask ignores if nobody wants it.
