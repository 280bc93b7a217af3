# DS127: an added variable lost its `coordinates`, and a restore relabelled it

**Found by** an independent tester of the operator's tools.

**How it showed.** A variable was added with `mode="a"` to a dataset that had `lat(cell)`. Its export named no coordinates, and a restore put its values under other latitudes.

**Cause.** The write dropped the coordinates that were stored already, before xarray worked out each new variable's `coordinates`. A restore went by that attribute alone.

**Fix.** New variables get the attribute first. For a variable that has none, a restore compares the coordinates that others of its group list, if it has their dimensions.
Scalar ones do not count there, since they may be meant for those others alone. For a variable that lists only some, see [DS135](bug-DS135-partly-listed-coordinates.md).

**Tests.** `test_an_added_variable_*` and `test_a_newer_variable_on_other_dimensions_does_not_stop_a_restore`, in `tests/restores/test_restored_coordinates.py`.

**Cost.** A restore that leaves some arrays in place looks the others up a few times more.
