# DS29: `open_groups` took two variables for one

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**Seen.** With `chunks=`, `h.v - g.v` was 0.

**Cause.** xarray names Dask's tasks after the call's arguments and the variable, and leaves the group out.

**Fix.** The token that the backend adds for the version also counts the groups.

**Tests.** `test_files.py`: `dask_tells_the_variables_of_two_groups_apart`.

**Cost.** None.
