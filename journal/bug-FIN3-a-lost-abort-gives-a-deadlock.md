# FIN3: a lost abort gives its thread a false `Deadlock` (open)

**Found by** an independent tester (a model), in the record of an upgrade with seed 73201.

**How it showed.** The whole pool was killed while a batch's abort was on its way. For about 4.5 s after the restart, that thread's writes to the batch's ranges raised `Deadlock`. Nothing was lost.

**Cause,** from reading. The abort never reached the log, and the program does not repeat it. The pool keeps the batch for its opener's return, and takes its locks for the thread's own.

**Why it is open.** No fix has been tried. The program could send the abort again when it reconnects.

**Test.** `faults/test_lost_aborts.py`, which is expected to fail.
