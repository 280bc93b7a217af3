# SIB1: with `save_every`, steps missed what their job had written or made in `repeatable()`

**Found by** an independent tester (a model). The forcing read as 0, and a new array raised `NotFound`.

**Cause.** That of K113.

**Fix.** That of K113. See [each-steps-own-version](each-steps-own-version.md).

**Cost.** As for K113.

**Test.** `jobs/test_unsaved_versions.py::a_step_sees_what_its_job_has_written_and_made_outside_the_steps`. The calls of `jobs/test_differential.py` include it.
