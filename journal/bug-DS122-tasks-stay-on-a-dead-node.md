# DS122: a delayed write failed on a worker whose node had died (partly open)

**Found by** an independent tester of the clients and connectors.

**How it showed.** Dask gave a delayed region write or append to a worker whose node had died. It raised `Unavailable`, although other workers were sound. Nothing was written.

**Cause.** Only the reads and writes of single chunks closed such a worker. These writes are one task each, which failed earlier, as it looked for its receipt.
So did an assignment of masked values, as it looked for `_FillValue`.

**Fix.** All three now close the worker, and run again on another. The receipt makes the repeat of a delayed write safe.

**Test.** `test_a_task_moves_off_a_worker_whose_node_has_died`, in `tests/datasets/test_dask_clusters.py`.

**Cost.** None.

## What is left

Other calls in a task that the user wrote, such as `with array.write()`, `pool.open` or `write_dataset`, still raise there. The test's case `view` is expected to fail.
They were left alone: such a task may have committed an append or an `update` already, and a repeat would make it twice, where now it raises.
