# JOB8: two runs of MPICH formed mixed teams

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** `allreduce` gave 101 in both runs, for 2 and 200.

**Cause.** Over several machines, a team's key was only the allocation's id.

**Fix.** The key includes the address of the run's `mpiexec`, from its proxy's command line. A run with no such address, step or name is refused.

**Cost.** Another `mpiexec` may now need `SALTPAN_JOB`.

**Tests.** `jobs/test_identity.py`, `test_two_runs_of_mpich_over_several_machines_are_two_teams`.
