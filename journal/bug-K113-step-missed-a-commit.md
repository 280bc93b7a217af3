# K113: with `save_every`, a step missed a commit that had returned, and overwrote it

**Found by** an independent tester (a model). A colleague added 100 during step 0. Step 2 read 0 and wrote 1. The journal had admitted this as a cost, and the tester showed that it broke the promise of visibility.

**Cause.** The steps between two saves were one batch, with one version.

**Fix.** Each step has its own version, which an empty batch holds. See [each-steps-own-version](each-steps-own-version.md). It waits for `Gate::UnsavedSteps`.

**Cost.** A query in each round, and a log entry if the pool's version has moved.

**Test.** `jobs/test_unsaved_versions.py::a_step_sees_a_commit_that_returned_before_it_began`. The calls of `jobs/test_differential.py` include it.
