# PRG10: a job with committed steps was said to have begun none

**Found by** an independent tester (a model).

**How it showed.** A job's only node died just after two quick steps, and the job was not restarted.

**Cause.** Launchers learn of steps by asking their nodes, ten times a second. What a node had not yet told died with it.

**Fix.** Before it ends a job that it has not seen use steps, the deciding launcher reads the checkpoint. If a step is committed, it decides again.

**Cost.** One read as such a job fails. A job that loses all its nodes within that moment, with no step committed, still needs `--uses-steps`.

**Tests.** `test_a_job_is_restarted_whose_launcher_had_not_heard_of_its_steps`.
