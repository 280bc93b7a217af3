# DS135: a restore relabelled a variable that listed only some coordinates

**Found by** an independent tester of the fixes to restores. DS127's fix missed it.

**How it showed.** A variable was added with a scalar `height`, and without the dataset's `lat(cell)`. A restore put its values under other latitudes.

**Cause.** A variable that listed any coordinate was not compared with those that others list. xarray attaches them to it all the same.

**Fix.** It is exempt from one of those only if its own coordinates lie along all the dimensions of that one.

**Test.** `test_a_variable_that_lists_only_some_coordinates_is_not_relabelled`, in `tests/restores/test_restored_coordinates.py`.

**Cost.** Such a restore is refused.

## What is left

A variable that lists `station(cell)`, and not `lat(cell)`, can still be read at other latitudes after a restore. The test's case "along its axis" shows it.
Its attributes are like those of a variable on a staggered grid, which lists `lat_u` and has nothing to do with `lat_v`. Without the exemption, that one could not be restored alone once `lat_v` had changed.
So the exemption was kept; removing it was not tried.

## The second fix

The exemption is gone. Every coordinate whose dimensions a variable has is its label, as in xarray. That includes scalar coordinates, which were exempt as well:
a variable that stayed could be read at another `height`, or another scalar `time`. The price is that some partial restores on staggered grids are refused, and need `--to`.
