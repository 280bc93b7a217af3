# FIL7: an exported variable lacked its times

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Beside appends, 8 of 186 exports of `ocean/temp` ended with status 0 and had no `time`.

**Cause.** Coordinates were chosen by lengths from separate lookups in the live pool.

**Fix.** They are chosen from the pinned tree. See [pinning a tree](pinning-a-tree.md).

**Test.** `groups/test_pins.py::test_a_variable_that_is_exported_beside_appends_has_its_times`.

**Cost.** If an attribute names a variable by a path, the whole dataset is listed.
