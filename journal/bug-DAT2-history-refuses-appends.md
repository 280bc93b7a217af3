# DAT2: a new `history` refused an append

**Found by** an independent tester (a model).

**How it showed.** An append raised `Conflict` if any attribute changed just before its commit.

**Cause.** The directory's condition covers an array's whole entry.

**Fix.** After that refusal the append compares the meanings, and is planned again if they are the same, up to five times. A condition on single attributes would have changed the log's format.

**Tests.** `tests/datasets/test_crossed_meanings.py`: `an_append_is_refused_only_by_a_last_moment_*`.

**Cost.** Each try computes its Dask arrays again. A program that sets attributes without pause can still refuse all five.
