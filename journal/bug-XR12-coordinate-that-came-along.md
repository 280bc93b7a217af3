# XR12: a coordinate that came along with another relabelled a grid

**Found by** an independent tester (a model).

**How it showed.** `grid[["area"]]` brought a reversed `lat` with it, which replaced the stored one.

**Cause.** Any write with no data variables was taken for a wish to relabel.

**Fix.** One test serves all coordinates: a write relabels only by what xarray cannot have taken along.

**Tests.** `tests/datasets/test_meanings.py`: `a_coordinate_that_comes_along_*`, `a_scalar_that_comes_along_*`.

**Cost.** To change a curvilinear `lat` and `lon` together, give them as data variables.
