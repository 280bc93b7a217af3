# REC4: Restarting a copy of a pool took the original over

**Seen.** A copy that lacked one node polled that node of the original. The original's nodes then exited, answered from the copy, or could not restart.

**Cause.** News from another history won if its number was higher.

**Fix.** The two have different lineages from their first starts on, and neither takes news or calls from the other. [The design](histories.md) has the rest.

**Tests.** `test_recovery.py`: `restarting_a_copy_of_a_pool_does_not_take_the_original_over`.

**Cost.** Those of [CON1](bug-CON1-disk-from-before-growth.md).
