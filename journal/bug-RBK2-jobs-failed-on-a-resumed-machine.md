# RBK2: jobs failed on a machine that Slurm had just resumed

**Found by** an independent tester (a model).

**How it showed.** After `State=RESUME`, every queued job started there, failed at its first write, and was not requeued. A node that was drained by hand did the same without end.

**Cause.** The hook called its drain off only at the next health check, and `saltpan ping` did not tell a drained node from one in service.

**Fix.** `ping` says when its node takes no writes. `job.sbatch` waits two minutes for that to end, and then requeues. The hook keeps jobs off a node that was drained by hand. It also runs as a prolog, which covers jobs with scripts of their own.

**Tests.** The last two of `tests/slurm/scenarios.py`.

**Cost.** One more line in `slurm.conf`, and one more question to the directory for each `ping`.
