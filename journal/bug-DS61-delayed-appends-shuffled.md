# DS61: delayed appends landed in any order

**Found by** an independent tester of the clients and connectors.

**How it showed.** Eight that were computed together gave the rows 7, 2, 5, 4, 6, 3, 1. `to_zarr` keeps the order of the calls.

**Cause.** Each finds its place when it runs, so that a failed one leaves no rows, and the tasks were independent.

**Fix.** The appends that one thread has waiting for one dataset are numbered (`xarray/_turns.py`). Those in one computation depend on each other. One that finds the receipt of a later one raises. A fixed dependency was rejected: it would also run an append that the caller had given up and made again.

**Tests.** `tests/datasets/test_given_values.py`: `delayed_appends_that_are_computed_together_keep_their_order`, `a_delayed_append_that_was_overtaken_raises`.

**Cost.** Appends that were submitted one by one ([DS83](bug-DS83-appends-submitted-one-by-one.md)), or were arguments of another call ([DS96](bug-DS96-appends-as-arguments.md)), could still overtake each other. Each lists the pool's receipts once.
