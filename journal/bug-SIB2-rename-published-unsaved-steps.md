# SIB2: a job published an array without its unsaved writes, by a rename

**Found by** an independent tester (a model). `current` had 0 for good, which was neither the old nor the new value.

**Cause.** The node's check was a list of three forbidden changes, and did not see a revision that came with a commit.

**Fix.** The round announces the interval's footprint, and `gateway/teams/outside.rs` classes every call, change and edit, in matches with no default. That also refuses deletions, a `chmod` that would fail the save, appends that would come out of order, and a wait for a change that only the save brings.

**Cost.** A listing for each name of such a change, while the job has unsaved steps.

**Test.** `jobs/test_unsaved_footprint.py::a_call_that_would_differ_is_refused_and_the_job_goes_on`. The calls of `jobs/test_differential.py` include it.
