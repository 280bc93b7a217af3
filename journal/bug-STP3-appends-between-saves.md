# STP3: with `save_every`, appends filled the directory

**Found by** an independent tester (a model). 61,000 appends of 32 bytes ended the job with `NoSpace`.

**Cause.** Each stays an entry of the open batch, and the budget counted only layers and claims.

**Fix.** All nodes' appends count as entries. So do the arrays, of which a batch may write to 4,096.

**Cost.** More saves.

**Test.** `jobs/test_unsaved_budget.py::appends_count`.
