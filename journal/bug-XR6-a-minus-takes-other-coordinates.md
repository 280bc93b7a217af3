# XR6: `mode="a-"` appended rows of another grid

**Found by** an independent tester (a model).

**How it showed.** Rows with a reversed curvilinear `lat`, or another scalar `depth`, read at the stored ones.

**Cause.** Such coordinates were neither written nor compared. With `mode="a"`, bounds and formula terms were overwritten like any data.

**Fix.** An append compares every label that it does not lengthen: [what labels a value](what-labels-a-value.md).

**Tests.** `tests/datasets/test_meanings.py`: `added_values_need_every_label_*`.

**Cost.** To append in spite of a coordinate that differs, drop it.
