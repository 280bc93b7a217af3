# LOG3: a job ended after all its pool's nodes were paused

**Found by** an independent tester (a model).

**How it showed.** Every node was paused for 12 s or more, while ranks waited in an `allreduce`. They raised `TeamBroken`, and the job was not restarted.

**Cause.** A rank gives up on a node that is silent for 10 s, and could tell nobody why. The leader was paused too, so no lease ended, and the launcher saw only a rank that had failed.

**Fix.** The rank complains to its launcher as it gives up, as in [APP7](bug-APP7-failed-reads-ended-a-job.md).

**Cost.** None.

**Tests.** `test_a_job_is_restarted_if_its_ranks_gave_up_on_a_frozen_pool`.
