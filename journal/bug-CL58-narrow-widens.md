# CL58: Fortran's `saltpan_narrow` could widen a range

**Found by** an independent tester of the clients and connectors.

**How it showed.** `saltpan_narrow(saltpan_write(a, 3, 6), 2, step=2)` declared 1:8:2. A write view starts as zeros, so its commit zeroed a slab that the program had never named.

**Cause.** The new slice replaced the dimension's old one, and an argument that was left out meant the whole dimension.

**Fix.** The result has only indices that the range had already, and an argument that is left out is the range's own. A step of zero, or a second step on one dimension, stops the program.

**Test.** `test_a_narrowed_range_never_grows`, in `tests/c_and_fortran/test_fortran_ranges.py`.

**Cost.** None.
