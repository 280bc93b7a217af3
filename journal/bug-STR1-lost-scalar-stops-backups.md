# STR1: one lost scalar stopped every backup

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** After the loss of a scratch scalar, `saltpan backup /` saved nothing, and its dataset could not be opened, appended to or exported.

**Cause.** A version was pinned by reading no rows of each array. A scalar has no empty range, so its begin checked it for losses.

**Fix.** A pin reads nothing: see [pinning a tree](pinning-a-tree.md). `wait_for_change` and `backup --since` no longer pretend to read either.

**Test.** `groups/test_pins.py::test_a_lost_array_stops_nothing_that_does_not_read_it`.

**Cost.** None. A mounted `.nc` file with a lost scalar is still refused.
