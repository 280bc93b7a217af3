# REV5: the Slurm hook completed a drain under a suspended job

**Found by** an independent tester (a model).

**How it showed.** The job's next write raised `Unavailable`.

**Cause.** Slurm calls a machine idle whose jobs are only suspended.

**Fix.** The hook completes a drain only if `squeue` answers, and lists no job on the machine.

**Tests.** `tests/operations/test_slurm_faults.py`, under a real Slurm.

**Cost.** One `squeue` for each run on an idle, draining machine.
