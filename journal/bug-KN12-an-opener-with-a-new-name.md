# The rest of KN12: an opener with a new name waited for its own batch

**Found by** a developer (a model), as what [the first fix](bug-KN12-an-opener-waited-for-its-own-batch.md) left.

**How it showed.** The key was rotated and the node restarted. A batch's opener then wrote over one of its parts, and waited without end.

**Cause.** The first fix had the next process work out the same name for a thread. It cannot after a rotation, or for a program outside its pid namespace.

**Fix.** A node that adopts a batch asks the directory which name holds its locks, and from then on uses that name for the opener (`Lease::name_of`). A request that was queued before the adoption is made again.

**Test.** `transactions/test_needless_refusals.py::an_opener_that_waits_for_its_own_batch_gets_deadlock[rotated]`. Another pid namespace takes the same path, and has no test.

**Cost.** One more question for each batch that is adopted.
