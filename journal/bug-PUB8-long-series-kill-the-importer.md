# PUB8: an import beside a long series was killed for memory

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Appending a day to 745,000 hours was killed on a node of 256 MiB.

**Cause.** Each step had Python integers, tuples and dictionary entries: about 400 bytes.

**Fix.** Labels become ranks in NumPy arrays, a block at a time, and the placing and the warnings work on those. Labels that are text still take Python objects.

**Test.** `transfer/test_awkward_sources.py::test_a_day_can_be_appended_to_a_long_series`.
