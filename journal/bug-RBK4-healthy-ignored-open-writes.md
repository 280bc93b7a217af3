# RBK4: `healthy` ignored writes that were not committed

**Found by** an independent tester (a model).

**How it showed.** Three disks were replaced in turn, each after `healthy`, under a transaction that had written 600 MiB. Its program died of SIGBUS.

**Cause.** The directory knows only committed extents. The writer's node was still replacing the first disk's shards.

**Fix.** Each node counts its transactions that have yet to replace a holder, in `open_writes_under_protected`. While there are any, `status` is `degraded`. Extents that are lost, or whose top-up was given up, do not count.

**Tests.** `operations/test_programs_at_risk.py::disks_that_are_replaced_each_after_healthy_cost_no_open_write`.

**Cost.** `healthy` comes later under a large open write.
