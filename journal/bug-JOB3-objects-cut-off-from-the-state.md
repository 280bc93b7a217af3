# JOB3: some kinds of object were cut off from the state

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** `total = team.state["total"] = xr.DataArray(...)` ended as 20 by its name and 10 in the state, for 30.

**Cause.** Objects with slots, a hash or `__call__` were not restored in place, and the copy took their place in silence.

**Fix.** Any object that pickles as its dict and slots is restored in place. The result is compared with the committed value, and the check of variables refuses a name that is still cut off.

**Cost.** Each step also walks the attributes of the state's objects.

**Tests.** `jobs/test_variables.py`, the case `classes in the state`.
