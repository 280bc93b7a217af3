# RBK12: a drained node hid a full pool from its alert

**Found by** an independent tester (a model).

**How it showed.** With one of seven nodes drained and running, writes got `NoSpace` while `SaltpanFlashNearlyFull` was at 0.75 of its 0.85.

**Cause.** The node's metrics gave its whole `flash_capacity_bytes`.

**Fix.** A node that is draining or drained gives 0, as a directory-only one does.

**Test.** `operations/test_flash_alert.py::a_drained_node_counts_as_no_capacity`.

**Cost.** None.
