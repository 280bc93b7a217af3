# SEC41: a restore opened what had been closed

**Found by** an independent tester of the operator's tools.

**How it showed.** An array was closed after the nightly snapshot. `restore --to` made a copy that anyone could read.

**Cause.** The copy got the snapshot's mode, unless it replaced an array.

**Fix.** It gets no right for the group or for others that its source now lacks, under whatever name that has. The directory is asked by id, so a source that was closed and then deleted counts too.

**Tests.** `tests/restores/test_restores.py`: `a_restore_does_not_reopen_*`.

**Cost.** Protocol 5 has one more question, which a restore asks once for each 1,024 arrays.
