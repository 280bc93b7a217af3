# CL10: spilled memory was not ordinary memory

**Found by** the independent review of `817c83f`.

| How it showed | Cause | Fix |
|---|---|---|
| `aio_read` reported a short file. | The C library's own threads hand the buffer to the kernel. | `preload/aio.rs` submits a substitute request with a copy, and ends the program's when that has ended. |
| A thread that waited on a condition aborted after Ctrl-Z and `fg`. | The kernel reads the futex again, and its page had been evicted. | `preload/waits.rs` pins a mutex, lock, condition, semaphore or barrier while a thread may sleep on it. |
| After `MADV_DONTNEED` the next access spun for ever, or found the old bytes. | The pager did not know. | `preload/advice.rs` stores zeros in a spill, and leaves a view as it is. If a piece goes behind the library's back, the fault on it stops the program with the remedy. |
| New small arrays died after the node's restart. | They were carved from the dead node's shared view. | `client/spill/spills.rs` passes over a view whose node is gone or has refused a store. |

The thread that ends a substitute is the library's own, with signals blocked. One that the C library started took the signal for which the program waited, and killed it.

A raw `futex`, or a `madvise` that bypasses the C library, passes no wrapper, and is still not covered. The latter [stops the program](dropped-pages.md) where that is possible, and otherwise leaves old bytes where zeros are due. That is CL20, which is open.

**Tests.** In `tests/views/test_programs.py`, those with `malloc_gave` or `drop` in their names, and `test_arrays_made_after_the_nodes_restart_work`.

**Cost.** Under `saltpan exec`, every lock is first looked for among the process's views. If it lies between them, that takes 0.5 ns for each that was ever open at once.
One that is in a view takes a round trip to the pager, and
keeps a block in memory, if it must sleep. An asynchronous request on a view takes a copy of its buffer and a thread, `aio_suspend` polls for it, and it
cannot be cancelled by name. `MADV_DONTNEED` costs a `memset`. The interface between the client and the preloaded library is now number 3.
