# DS66: a leftover index relabelled a dataset

**Found by** an independent tester of the clients and connectors.

**How it showed.** A dataset was sorted by latitude, its variables on that were dropped, and the rest was added with `mode="a"`. The stored latitudes were reversed.

**Cause.** An index that none of the given variables used was taken for a wish to relabel.

**Fix.** That holds only for a write that has no data variables at all.

**Tests.** `tests/datasets/test_given_values.py`: `a_leftover_index_does_not_relabel_*`.

**Cost.** Relabelling needs a write of its own.
