# DS136: a slow chunk of a delayed write that had failed overwrote later commits

**Found by** an independent tester of the clients.

**How it showed.** One chunk of `write_dataset(..., compute=False)` raised, so `compute()` raised while another was still being computed. The user wrote the variable again. Seconds later the slow chunk put its values there, in silence. It needed no fault, and Dask's threads did it as a cluster did.

**Cause.** Dask cannot stop a running task, and it fuses a chunk's computation with its store. A failed write leaves no receipt, and [DS129](bug-DS129-late-chunk-of-a-failed-write.md)'s question is only whether the scheduler has the worker.

**Fix.** Dask starts no task of a computation that has failed, so each chunk now has two, which it cannot fuse.
With the lock held, the first writes only if its range is unwritten, or holds the same values. Otherwise it notes the version and a digest of what is there.
The second overwrites that, and raises if other values have been written since.

Two simpler rules would refuse ordinary work. "Unchanged since the call" refuses a write that follows region writes. "Unchanged since the computation began" refuses the repeat of a chunk that is not deterministic, and a second computation during which a slow chunk of the first lands.

**Tests.** `tests/datasets/test_late_chunks.py`, which has that ordinary work too.

**Cost.** Twice as many store tasks for the delayed chunks of new variables. A chunk whose range is written already reads it, and takes its lock twice if the values differ. It raises if another writer changes that range between its two tasks.

## What is left

A second task may have been started just before the failure, and stall before it takes its lock. If a commit meanwhile writes the very bytes that were there, the task cannot tell, and overwrites them.

Refusing on the version alone would close this, and was the first design. But the directory also reports a change after an append and, if it has merged entries or the range has very many, after a neighbour's write. The chunks of one write would then refuse each other. It needs an exact answer from the directory.

The test is the marked case of `test_a_chunk_overwrites_only_what_its_first_task_saw`.
