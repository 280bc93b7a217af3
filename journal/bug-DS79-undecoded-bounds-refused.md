# DS79: undecoded time bounds were refused

**Found by** an independent tester of the clients and connectors.

**How it showed.** A region of a file that was opened with `decode_times=False` raised "'time_bnds' holds times", although its time had the stored units.

**Cause.** Bounds have the units of their coordinate, and that had been dropped from the write because it was to stay.

**Fix.** The check also sees the coordinates that stay.

**Tests.** `tests/datasets/test_given_values.py`: `undecoded_bounds_have_the_units_*`.

**Cost.** None.
