# VW22: a job's `memory.high` was ignored

**Found by** a developer (a model), from reading. It was not run: the machine has the memory controller in cgroup v1.

**Cause.** Only `memory.max` was read. So views and heaps could grow past `memory.high`, where the kernel throttles a program whose memory it cannot reclaim.

**Fix.** A job's limit is the lower of the two.

**Test.** `a_jobs_limit_is_the_lower_of_its_two`, on files that stand in for a cgroup.

**Cost.** Such a job spills sooner.
