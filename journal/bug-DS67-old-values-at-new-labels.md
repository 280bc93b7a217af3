# DS67: a delayed write showed old values at new labels

**Found by** an independent tester of the clients and connectors.

**How it showed.** After `mode="a"` with `template=True` or `compute=False`, the values of 2000 were shown for 2050.

**Cause.** The labels were committed by the call, and the Dask arrays later or never.

**Fix.** If labels and stored values would change apart, all changes to stored arrays are left to the delayed write, which is one commit. A template raises, and so does a write that also adds variables at those labels.

**Tests.** `tests/datasets/test_given_values.py`: `old_values_do_not_appear_*`, `a_delayed_write_changes_labels_and_values_together`.

**Cost.** Those refusals. The other values are copied, and stay in memory until then.
