# DS33: a delayed write that was computed again reverted later commits

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** For a region, and for the chunks of new variables. Dask computes a result again when its worker is lost.

**Cause.** Nothing recorded that it had been made.

**Fix.** It leaves a receipt, and its [revision](one-commit.md) holds only while that is absent.

**Tests.** In `tests/datasets/test_late_changes.py`, `a_delayed_write_that_is_computed_again_reverts_nothing`.

**Cost.** See [one commit](one-commit.md#what-it-cost).
