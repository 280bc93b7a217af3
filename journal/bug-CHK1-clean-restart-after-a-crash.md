# CHK1: a clean restart soon after a crash freed readers' versions

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A node crashed, and its next process was stopped cleanly before it had joined. Open snapshots of a running program there then raised `Unavailable` for good.

**Cause.** A process awaited programs only if it found no handover. The second process wrote one without the first's ranges.

**Fix.** A handover says whether its process was still awaiting programs. If so, the next one awaits them too.

**Test.** `faults/test_restart_after_a_crash.py`.

**Cost.** None.
