# XR10: a delayed write lost its persisted input

**Found by** an independent tester (a model).

**How it showed.** A delayed region or append was cancelled with "lost dependencies".

**Cause.** Its one task hides its Dask arrays from the scheduler.

**Fix.** The client keeps their futures until that task has ended. Making them its dependencies would bring all the chunks to one worker.

**Tests.** `tests/datasets/test_dask_under_faults.py`: `a_delayed_write_keeps_the_persisted_dataset_*`.

**Cost.** The client must stay until then.
