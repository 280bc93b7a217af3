# K21: a machine that was resumed with a new comment kept its node drained

**Found by** an independent tester, as a suspicion that a developer then reproduced.

**How it showed.** After `scontrol update State=RESUME Comment=...`, Slurm had the machine in service, and its node stayed drained.

**Cause.** Only its own words in the comment told [the hook](slurm.md) that a drain was its to call off.

**Fix.** It also notes the drain in a file, before it begins it.

**Test.** `tests/slurm/scenarios.py`: `a_resume_that_replaces_the_comment_ends_the_drain_too`, under a real Slurm.

**Cost.** The hook writes in `/var/lib/saltpan-drains`, or in `$SALTPAN_DRAINS`. Where that does not outlast a reboot, the comment still serves.
