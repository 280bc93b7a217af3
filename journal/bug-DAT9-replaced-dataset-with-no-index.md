# DAT9: a delayed append with no index followed the rows of another dataset

**Found by** the developers, who admitted it.

**How it showed.** After `mode="w"` or a restore, the append landed behind any rows that were no fewer.

**Cause.** An append may rewrite a variable, so a new id proved nothing, and there were no labels to compare.

**Fix.** A rewrite notes its own id and the variable's first id in the new array's storage. A delayed append needs the same first id. A restored copy has another id than its note, so the note does not count there.

**Tests.** `tests/datasets/test_crossed_meanings.py`: `a_delayed_append_with_no_index_*`.

**Cost.** It is also refused after a replacement that has the same labels.

Comparing the last values was rejected: a delayed write or a region may rightly change them meanwhile.
