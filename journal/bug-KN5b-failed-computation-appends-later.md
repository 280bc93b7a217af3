# KN5b: the append of a failed computation landed later

**Found by** the developers, who admitted it; an independent tester (a model) showed it.

**How it showed.** Another task raised. The program looked, appended the missing day, and ended with the days [0, 1, 1].

**Cause.** The commit did not depend on the computation.

**Fix.** Every delayed commit passes a gate that closes with its computation: [late appends](late-appends.md), which also says what is left.

**Tests.** `tests/datasets/test_late_appends.py`: `a_delayed_write_does_not_land_after_*`.

**Cost.** A callback for each local task, once a write has been delayed. On a cluster, one more question.
