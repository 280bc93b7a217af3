# RKD8: an append that rewrote a dataset forgot its arrays' keys

**Found by** an independent tester (a model).

**How it showed.** A keyed update added 100 twice, because a sibling variable had time on a later axis.

**Cause.** Such an append replaces every variable of that dimension, and only the dataset's keys were carried over.

**Fix.** [One rule](receipts-follow-their-rows.md) replaces the cases. The rewrite inherits as a restore does.

**Tests.** `tests/transactions/test_key_histories.py`, `test_an_updates_key_outlives_an_append_that_rewrites_its_array`.
