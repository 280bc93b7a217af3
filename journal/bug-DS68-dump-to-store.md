# DS68: `dump_to_store` checked no labels

**Found by** an independent tester of the clients and connectors.

**How it showed.** An append through `SaltpanStore` with reversed latitudes relabelled all the stored data.

**Cause.** The checks were in the method that only `write_dataset` calls.

**Fix.** `store` makes them too, if it is called by xarray alone. It now also heeds `region`.

**Tests.** `tests/datasets/test_given_values.py`: `an_append_through_the_store_*`.

**Cost.** None.
