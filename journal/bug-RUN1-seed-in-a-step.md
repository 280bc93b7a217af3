# RUN1: a seed that a step set did not count

**Found by** an independent tester (a model), in the first version of the [check of a restart](checking-a-restart.md).

**How it showed.** A job that called `np.random.seed` in `once()` drew other numbers after a crash, and succeeded.

**Cause.** A generator that started differently in each run was taken to have no seed.

**Fix.** That exemption is gone.

**Cost.** A job that uses a global generator only for jitter needs `team.transient("random")`.

**Tests.** `jobs/test_variables.py`, the case `seed in a step`.
