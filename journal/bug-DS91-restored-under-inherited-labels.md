# DS91: a restored group got the newer labels of a group above it

**Found by** an independent tester of the operator's tools.

**How it showed.** `ds/time` had changed since a snapshot. `saltpan restore ds/g` put the values of 2000 under the dates of 2050, with no warning.

**Cause.** [DS65](bug-DS65-restored-under-other-labels.md)'s check looked for coordinates only in and under a restored array's own group.

**Fix.** It looks in the groups above too, and the commit is refused if such a coordinate is replaced meanwhile.

**Test.** `tests/restores/test_restores.py`: `a_restored_group_keeps_the_dates_that_it_inherits`.

**Cost.** A restore into a group lists the names under its first part. A snapshot or a backup of the group alone has no labels to compare.
