# DS86: an append along another dimension had a delayed one refused

**Found by** an independent tester of [DS84](bug-DS84-append-ahead-of-a-delayed-one.md)'s fix, which caused it.

**How it showed.** A day was appended with `compute=False`, and then a buoy at once. The day raised "has gone first", although no row of it had been overtaken.

**Cause.** An append that is made at once took a number behind any delayed one of its dataset.

**Fix.** It does so only if that queue has an append along the same dimension.

**Test.** `tests/datasets/test_given_values.py`: `an_append_along_another_dimension_*`. `an_append_waits_for_a_thread_that_is_importing_*` is for a race that was mended with it.

**Cost.** None. Delayed appends of one dataset still share one queue, whatever their dimensions.
