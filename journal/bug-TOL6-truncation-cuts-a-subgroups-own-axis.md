# TOL6: `truncate --along` cut a subgroup's own dimension

**Found by** an independent tester (a model).

**How it showed.** Keeping 6 of 24 months also cut a climatology of 12.

**Cause.** A group's own dimension was known only by an index or by a netCDF layout.

**Fix.** Another length makes it the group's own too, as it does for readers.

**Tests.** `tests/datasets/test_meanings.py`: `a_truncation_spares_a_subgroups_axis_*`.

**Cost.** Groups of unequal lengths are cut one by one.
