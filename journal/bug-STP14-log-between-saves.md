# STP14: with `save_every`, the log got rank 0 killed for memory

**Found by** an independent tester (a model). It gathered 88 MB of lines at one save.

**Cause.** Nothing asked for a save because of them.

**Fix.** A rank does so once it has its share of 4 MiB.

**Cost.** More saves.

**Test.** `jobs/test_unsaved_budget.py::lines_of_the_log_count`.
