# RBK10: an old `--force` counted for a later drain

**Found by** an independent tester (a model).

**How it showed.** A node that had been retired by force came back, and a program there opened a view. A plain `drain` said that it could be switched off.

**Cause.** The mode on record is never lowered while the node is kept out, and the command went by that.

**Fix.** The command heeds it only if it is its own, or was given while it waited. The leader reports the readers of a drained node in any mode.

**Test.** `operations/test_programs_at_risk.py::an_earlier_force_does_not_count_for_a_later_drain`.

**Cost.** After a forced drain, a plain one waits for the programs that are still there. Under a new leader it does so since the fix of [DRN1](bug-DRN1-second-drain-under-a-new-leader.md).
