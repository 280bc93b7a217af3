# DS32: a delayed write landed on other times

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** The dataset was truncated and grew again between the call and the computation.

**Cause.** Its place was found at the call, and never checked.

**Fix.** The directory notes each array's last truncation, and the write's [revision](one-commit.md) depends on it.

**Tests.** In `tests/datasets/test_late_changes.py`, `a_delayed_write_does_not_land_on_other_times`.

**Cost.** See [one commit](one-commit.md#what-it-cost).
