# KN12: after a restart, a batch's opener waited for its own batch

**Found by** the developers. An independent tester (a model) wrote its script.

**How it showed.** A batch outlived its node's restart. Its opener then wrote over one of its parts, outside the batch, and waited without end.

**Cause.** A node names a thread by a keyed hash, and drew the key at each start. The batch's locks had the old name.

**Fix.** The key is derived from the pool's. Logging the new name when the batch is adopted would also work, but is a new command, and must rename every lock of the batch in bounded steps.

**What is left.** A program outside the node's pid namespace is known only by its connection, and a rotation changes the key. Those openers still wait until their `timeout=`.

**Test.** `transactions/test_needless_refusals.py::an_opener_that_waits_for_its_own_batch_gets_deadlock`.

**Cost.** None.
