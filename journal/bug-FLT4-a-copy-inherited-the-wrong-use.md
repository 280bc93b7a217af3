# FLT4: a copy inherited the wrong use of a key

**Found by** an independent tester (a model).

**How it showed.** An update's key was used again after a truncation. A clone then made the update twice.

**Cause.** Only the best use of a key was handed on, by a ranking that suited appends alone.

**Fix.** Every use that is not known to be gone is handed on, and the ranking is deleted.

**Tests.** `tests/transactions/test_key_histories.py`.
