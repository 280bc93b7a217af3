# STP1: with `save_every`, a step read part of another program's commit

**Found by** an independent tester (a model). Two cells that were equal at every version differed in 44 of 60 steps.

**Cause.** An `update` gets the newest bytes with its lock, and its layer has whole pages of them. A later `read` laid those over the interval's older version.

**Fix.** A later step's version is never older than an earlier step's lock. See [each-steps-own-version](each-steps-own-version.md).

**Cost.** As for K113.

**Test.** `jobs/test_unsaved_versions.py::no_step_reads_part_of_a_commit`. The calls of `jobs/test_differential.py` include it.
