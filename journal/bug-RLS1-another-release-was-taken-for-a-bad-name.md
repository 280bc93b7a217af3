# RLS1: a node of another release was taken for a bad name

**Found by** an independent tester (a model), in a rolling upgrade to a planted release with a number of its own.

**How it shows.** Once its node had been upgraded, a running program got `False` from `"a" in pool`. A restartable job ended with "the job's record was deleted" as soon as one drained node came back upgraded.
The recorded check had missed both, since its planted release differs only after a `+`, which programs accept.

**Cause.** The refusal was a `BadValue`. Several callers read that kind as "no array can have this name": those two, the mount's lookup, and a restart's record of names.

**Fix.** It is `Unavailable`, with the reason `OtherRelease`, which ends the wait for the node at once. The job now continues on the nodes of its own release, and exits with 75 when none is left.
So does `saltpan job --check` on an upgraded machine, or `team.sbatch` would not requeue.

**Tests.** `operations/test_rolling_upgrade.py`: `a_program_of_another_release_than_its_node_is_told_so`, which expected `ValueError`, and `a_job_goes_on_beside_a_node_that_has_been_upgraded`.
