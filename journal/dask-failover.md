# Dask's work leaves a node that cannot serve it

A worker used to close if one of a few calls failed and its node accepted no connection. That missed a node that is frozen, cut off or drained, one that is soon back, and every other call.

Now the bindings report every call that fails, or has waited for 2 s. The worker then asks its node one question, `CheckService`, which needs a lease, the directory's answer, and no drain.
Its tasks share that review. It leaves only if the node fails before and after another worker has said that it is served.

| Option | Why not |
|---|---|
| A timeout on each call | A wait for a lock may rightly take hours. |
| Watch the node all the time | A restart would end a long task that needs nothing from the pool. So it is watched only under open views, and only for silence. |
| `Client.run` to ask the others | It waits for the busiest worker. |
| Raise `Reschedule` from any call | A task's own handlers would meet an exception that they do not know. The error is held back until the worker has left, instead. |
| Close without retiring | Dask blames the running tasks, and fails one that has met four such workers. The worker's results are lost too. |

A node that is silent for 10 s, while another serves, costs its workers.
