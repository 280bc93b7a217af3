# STP16: with `save_every`, a step was refused instead of saving early

**Found by** an independent tester (a model). With 3,500 new ranges in each step, the third got `NoSpace`, although it was the one that saved.

**Cause.** The hard limit counted all steps since the save, and each range up to three times.

**Fix.** It counts only the open step's layers on that node.

**Cost.** The entries may pass their bound by up to three steps' worth.

**Test.** `jobs/test_unsaved_budget.py::earlier_steps_ranges_get_no_step_refused`.
