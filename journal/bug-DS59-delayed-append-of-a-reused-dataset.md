# DS59: delayed appends all wrote the last step

**Found by** an independent tester of the clients and connectors.

**How it showed.** A loop that reused its dataset or a buffer, and appended with `compute=False`, stored steps 0, 3, 3, 3. Delayed regions did the same if a Dask array was changed in place.

**Cause.** The task kept a reference to the caller's dataset, and read it when it ran.

**Fix.** The call copies the dataset and its encoding, and loads what is not a Dask array. Other delayed writes copy their Dask arrays.

**Tests.** `tests/datasets/test_given_values.py`: `a_delayed_append_has_the_values_of_its_call`, `a_delayed_region_has_the_values_of_its_call`.

**Cost.** Those variables stay in memory until the delayed append is dropped.
