# FIN3: a lost abort gives its thread a false `Deadlock`

**Found by** an independent tester (a model), in the record of an upgrade with seed 73201.

**How it showed.** The whole pool was killed while a batch's abort was on its way. For about 4.5 s after the restart, that thread's writes to the batch's ranges raised `Deadlock`. Nothing was lost.

**Cause,** from reading. The abort never reached the log, and the program does not repeat it. The pool keeps the batch for its opener's return, and takes its locks for the thread's own.

**A sibling (RCK9).** The history checker's seed 88107 showed the same after an end call that died with its node: the retry that follows `OutcomeUnknown` raised `Deadlock`.

**Fix.** The connection notes each batch that ends while its node is gone, and asks for its outcome before the next begin that writes. That refuses the batch if it is still open, and frees its locks at once.
Giving the thread a new identity would also have ended the error, but would have hidden a real deadlock with another batch that it has open.

**Test.** `faults/test_lost_aborts.py`.
