# XR22: one variable was exported without the coordinates that its neighbours list

**Found by** a developer (a model), from a failing test.

**How it showed.** `export ocean/mask` lacked `lat`, which xarray shows for it.

**Cause.** Since the fix of FIL1, only the arrays in use are pinned. The second look for coordinates saw only those, and not the neighbour whose `coordinates` names `lat`. No release had this.

**Fix.** That look reads the attributes of the whole pinned listing.

**Test.** `transfer/test_model_output.py::test_a_variable_that_lists_no_coordinates_gets_those_that_xarray_shows`.
