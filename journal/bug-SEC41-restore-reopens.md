# SEC41: a restore opened what had been closed

**Found by** an independent tester of the operator's tools.

**How it showed.** An array was closed after the nightly snapshot. `restore --to` made a copy that anyone could read.

**Cause.** The copy got the snapshot's mode, unless it replaced an array.

**Fix.** It gets no right for the group or for others that its source now lacks, under whatever name that has.

**Tests.** `tests/regressions/test_restores.py`: `a_restore_does_not_reopen_*`.

**Cost.** A restore that does not replace its own sources lists all arrays once.
