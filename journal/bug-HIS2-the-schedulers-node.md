# HIS2: the loss of the Dask scheduler's node failed computations on healthy nodes

**Found by** an independent tester (a model), in a record of clients' requests. Another found it as APP4.

**How it showed.** Each computation raised "Error during deserialization of the task graph".

**Cause.** The scheduler unpickles each graph, and a pool connected as it was unpickled. Stand-ins hid that, since their pickle names a folder that leads to any node.

**Fix.** That of APP4: a pool that a scheduler unpickles does not connect.

**Test.** `tests/datasets/test_dask_scheduler_apart.py`, whose scheduler is a process with no node.
