# A late task changes nothing

Closes [DS126](bug-DS126-late-task-deletes.md) and [DS136](bug-DS136-slow-chunk-of-a-failed-write.md).

## The problem

Dask cannot stop a running task. After a failure, or once a frozen worker has been given up, the user carries on, and the task may wake at any later time.
Thirty bugs came from that, and each fix asked the scheduler in one more place. An answer is out of date as soon as it is given. A fencing token does not help either:
after a failure nobody raises it, and the user's next write is an ordinary one.

What works is the data's own version. Take it *before* the evidence that the task is wanted, and make the commit depend on it. Whoever acts on the task's death does so after that evidence,
so their commit is newer, and refuses the task's.

## Changes that take no lock (DS126)

`_fencing.unless_given_up` takes the pool's version, asks, and commits on that condition. It tries five times, and never drops the condition.

It sits in `Revision.commit`, not at each caller. The revision's edits say what it destroys, so the conditions are derived from them: the whole subtree and its bytes for a deletion, a renaming
or a truncation, and only the entry for attributes, axes and permissions. That closed paths which nobody had listed: `chmod`, `chown`, a renaming that replaces nothing, `mode="w"`, and an attribute
that was changed and changed back. Two more needed only a question: a batch's opener, whose parts may get their locks long after it was given up, and an append.

`delete_snapshot` first depended only on the snapshot's version, as planned. The old test of DS126 still failed, and rightly: the user had seen the snapshot, and overwritten its array.
So it also depends on the snapshot's arrays. The price is that a task cannot delete a snapshot of arrays that others overwrite all the time.

A creation or a plain append has no condition. One on the parent group would make tasks that work side by side refuse each other, and a late one is no different from a worker that dies just after its commit.

## Delayed chunks of new variables (DS136)

| Option | Why not |
|---|---|
| One task that opens a batch and computes the chunks inside, as regions do | Exact, with no new code. But the chunks leave the caller's graph, and an interrupted write keeps its locks until its slowest chunk ends. |
| Rename a hidden array over the variable | The variable gets a new identity. Open handles, waiters, delayed regions and rows appended since the call would all break. |
| The last task copies the bytes | All the data would pass through one worker. |
| Swap the two maps in constant time | Every entry has its version of birth, and every series lists its arrays. Both need a pass over all entries. |
| `Reflink` in pieces, and then a commit | It takes no lock, shows each piece at once, and charges the bytes twice. |
| **Lend the hidden array to a batch, as its staging array** | Chosen. |

Publishing a batch already moves any number of entries in bounded steps, unseen until the last, through tiles and overlays, with the reference counts and lost bytes checked. So `moved_bytes.rs` only checks
the move, and gives the array an outline of its whole length, since its holes must replace old values too. The array is not touched until the batch is sure to commit, so a refused last task can be repeated.

**The condition is a new field, `last_overwrite`.** `last_write` counts appends, and `dask.compute(first_write, delayed_append)` is ordinary work. Asking the map whether the rows were written is inexact
after compaction, which is what had defeated the first design for DS136.

**Each run of the first task makes its own hidden arrays.** One shared array with a fence would reuse a failed attempt's flash, but a late first task could then refuse the live computation.
The catch is that Dask runs the first task again if its result dies with a worker, and keeps the chunks that other workers finished. Moving either array alone would publish holes. So each chunk returns
the id of the array that has it, and the last task copies the minority into the majority's array, under the oldest version.

**Failed attempts are collected by the directory.** Nobody tells saltpan that a computation has failed. A stage's name has its first variable's id and its version, and the directory deletes it once that
condition fails. That one rule covers success, a rewrite by hand and `rm -r`. A chunk that runs out of quota deletes older attempts.

## Measured

A delayed write of one float64 variable of noise, with four threads and three nodes of 1 GiB, all on four cores of an AMD EPYC that other work shared. CPU-seconds of the program + of the nodes.
Each figure is the median of three writes. The two figures in a cell are from two rounds, in which old and new alternated.

| Chunks | Range | Before | After |
|---|---|---|---|
| 64 of 4 MiB | unwritten | 0.24 + 1.64; 0.25 + 1.63 | 0.24 + 1.45; 0.22 + 1.42 |
| 64 of 4 MiB | written | 1.12 + 2.07; 1.04 + 2.01 | 0.20 + 1.16; 0.20 + 1.17 |
| 2,000 of 8 KiB | unwritten | 3.85 + 12.0; 3.53 + 10.5 | 2.56 + 7.6; 2.68 + 7.9 |
| 2,000 of 8 KiB | written | 6.35 + 23.6; 6.61 + 24.8 | 2.68 + 8.0; 3.15 + 9.1 |

A chunk no longer looks for the receipt, asks whether its range is written, or reads and hashes it. "Before" is 0.2, so the figures include the change to groups.
They were taken before the graph's optimization moved from `compute` to the call, which they do not time.

## Wrong guesses

- **A `Delayed` with the array optimizer** shared inputs between calls, which the old code did not. But Dask 2026.11 returns the results of `dask.compute(a, b, c)` grouped by optimizer:
  `compute(delayed(1), array, delayed(3))` gives `(1, 3, array)`. So our optimizer would have shuffled the user's results. The graph is now optimized at the call. Delayed appends had had that fault all along,
  and their optimizer now compares equal to Dask's.
- **Waiting after the commit** for a large move to show could raise `Unavailable` for a write that had been made. `test_one_commit.py` caught it.
- **A part that only locks** made an empty staging array. That limited a write to 4,096 variables, and made the array look written.
- **A chunk retried only if it had deleted an older attempt itself.** With four threads, another had often just done so.

## Tests

`tests/datasets/test_late_tasks.py` freezes a task at each of its calls to the pool in turn, for 21 kinds of change and for the delayed write. With the condition taken out, 16 of the 21 fail. The others hold locks, or have conditions of their own.
`tests/datasets/test_late_chunks.py` stops a real worker before and after each of the three steps. The directory's `moved_bytes.rs` compares every version with a plain vector while a move is logged in the smallest steps.

## What is left

- A delayed region or append is one task. If it has begun on a healthy worker, it is made even though the computation has failed. A condition on the array would make writers of other regions refuse it.
- A frozen worker keeps its locks until it wakes, dies or is unlocked, as any program does.
- A failed attempt stays for a day if its first variable is never touched again.
