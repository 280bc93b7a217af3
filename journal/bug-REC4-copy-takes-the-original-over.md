# REC4: Restarting a copy of a pool took the original over

**Found by** the independent review of `817c83f`.

**Seen.** A copy that lacked one node polled that node of the original. The original's nodes then exited, answered from the copy, or could not restart.

**Cause.** News from another history won if its number was higher.

**Fix.** The two have different lineages from their first starts on, and neither takes news or calls from the other. A node that has not run since refuses the copy's calls. [The design](histories.md) has the rest.

At first a node with no address on record passed for the pool's own. So a copy that had grown halted the original's node that it lacked, or captured it, and the original could then not restart. Such a node now counts as a copy's, except to old disks and across a rebuild.

**Tests.** `consensus::a_copy_that_has_outgrown_the_original_halts_none_of_its_nodes`, `consensus::the_new_nodes_of_a_copy_do_not_capture_an_original_that_has_not_run_since`, `consensus::a_sound_pool_stays_one_through_many_restarts_that_some_nodes_miss`; `test_recovery.py`: `restarting_a_copy_of_a_pool_does_not_take_the_original_over`, `a_copy_that_restarts_does_not_capture_an_original_that_has_not_run_since`.

**Cost.** Those of [CON1](bug-CON1-disk-from-before-growth.md).
