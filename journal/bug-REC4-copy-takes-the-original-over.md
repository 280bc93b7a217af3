# REC4: Restarting a copy of a pool took the original over

**Seen.** A copy that lacked one node polled that node of the original. The original's nodes then exited, answered from the copy, or could not restart.

**Cause.** News from another history won if its number was higher.

**Fix.** The two have different lineages from their first starts on, and neither takes news or calls from the other. A node that has not run since refuses the copy's calls. [The design](histories.md) has the rest.

**Tests.** `test_recovery.py`: `restarting_a_copy_of_a_pool_does_not_take_the_original_over`, `a_copy_that_restarts_does_not_capture_an_original_that_has_not_run_since`.

**Cost.** Those of [CON1](bug-CON1-disk-from-before-growth.md).
