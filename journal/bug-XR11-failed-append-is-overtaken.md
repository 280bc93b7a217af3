# XR11: later appends overtook one that had failed

**Found by** an independent tester (a model).

**How it showed.** `dask.compute(first, *appends)` left steps 1, 2 and 5, and 3 could never be added.

**Cause.** An append waited until earlier tasks had ended, and not until they had landed.

**Fix.** The last earlier append that its scheduler has must have a receipt, after the wait and again at the commit.

**Tests.** `tests/datasets/test_dask_under_faults.py`: `no_append_overtakes_one_that_failed_*`.

**Cost.** While the future of a failed append is kept, later ones raise.
