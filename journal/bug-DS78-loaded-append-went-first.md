# DS78: a delayed append of loaded values went first

**Found by** an independent tester of the clients and connectors.

**How it showed.** In a loop of appends with `compute=False`, every third step had no Dask arrays. The rows were 3, 6, 1, 2, 4, 5, 7, 8. `to_zarr` keeps the order of the calls.

**Cause.** Such a step was written by the call, and took no [turn](bug-DS61-delayed-appends-shuffled.md).

**Fix.** It is delayed too, if the last delayed append of that thread to that dataset has left no receipt.

**Tests.** `tests/datasets/test_given_values.py`: `a_delayed_append_of_loaded_values_*`.

**Cost.** Its values are copied, and its result must be computed. That holds also if the earlier append was given up, or its receipt has expired.
