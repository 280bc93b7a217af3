# CNX2: `MPI_Wait` after a failed transaction gave SIGSEGV

**Found by** an independent tester (a model).

**How it showed.** The refusal advised that wait, and it killed the rank.

**Cause.** The message was stored into a view that had become read-only. Had the view been dropped, it could have gone into the next one at those addresses.

**Fix.** An end call tells the wrappers, which drop the message with the transaction's other writes. A receive that also reaches other memory stops the program with advice. A view of 256 KiB or less, which MPI has itself, stays writable and is never freed.

**Tests.** `tests/mpi/test_waiting_late.py`.

**Cost.** Up to 256 KiB for each such small view. An abort now looks through the pending calls, as a commit does.
