# DS72: `truncate` cut a group's own dimension

**Found by** an independent tester of the operator's tools.

**How it showed.** Keeping 11 of 12 months also cut a group's 365 days to 11.

**Cause.** The guard compared only coordinates called `time`, and the group had none.

**Fix.** It also compares the lengths of the groups' own dimensions.

**Tests.** `tests/transfer/test_file_values.py`: `a_groups_own_time_is_not_cut_*`.

**Cost.** None.
