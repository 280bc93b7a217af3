# STP7: with `save_every`, a rank waited for ever for its own job's lock

**Found by** an independent tester (a model). An `update` had changed nothing, and a later write in `repeatable()` hung.

**Cause.** The check looked at layers, and that `update` had left only a lock.

**Fix.** Regions that are locked and not written are part of the footprint, and such a write raises `NotRepeatable`.

**Cost.** Each such region is sent once, and counts towards an early save.

**Test.** `jobs/test_unsaved_footprint.py::a_call_that_would_differ_is_refused_and_the_job_goes_on`. The calls of `jobs/test_differential.py` include it.
