# DS16: more delayed writes than Dask has threads hung

**Found by** the independent review of `817c83f`.

**How it showed.** Six delayed appends, or overlapping regions, on four threads never ended.

**Cause.** One task held the lock and waited for its chunks. The others took every thread to wait for the lock.

**Fix.** In a Dask worker, a begin that has waited a second for its locks secedes from the worker's threads, and then waits on. That holds for every transaction, so a plain
write in a task cannot starve the holder either. Seceding at once would start all of a graph's writes together, contended or not.
Each region that waits has a batch, of which a user may have 256. A task that gets none secedes too, and asks again every second.

**Tests.** `tests/datasets/test_datasets.py::test_delayed_writes_that_are_computed_together_end` and the one after it.

**Cost.** Such a begin loses its place in the queue once. A worker may run more tasks than it has threads, when their waits end. While 256 regions wait, that user's other programs can open no batch.
