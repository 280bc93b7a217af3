# DIR8: `update` was not serializable against an append

**How it showed.** One transaction declared `update(a[-1:])` and `append(1)`, and wrote the last row plus 1. Another appended 100 meanwhile.
The result, `[0, 100, 1]`, is that of no serial order. On an empty array `update` locked nothing at all.

**Cause.** A lock holds the rows that an index meant at the grant. Nothing looked at the length again.

**Fix.** A record lists the length of each array for which an `update` index counts from the end or is open at the end (`SeenLength`). The
directory refuses the commit if that length has changed. A batch keeps the lengths of its parts, and is checked when it is published; no append
can land on its arrays from then on.

One case still commits: the transaction appends nothing, its rows have not moved, and it writes that very array. That is
`with a.update() as y: y += 1` beside a model that appends. It held its locks from its grant to its commit, so among writers it has its place in the
order at its grant, before the append. A reader in between sees the new rows and the old values, as it would if the index had been `[:n]`.
To hide that, the append would have to wait, or the reader, or the update would be refused for as long as the model runs. The first two
break other promises, and the third refuses ordinary work. So this stays open, as DIR13.

A batch takes its locks part by part, so it has that place only if the array still had the same length at its last part's grant. Without this
condition, one part missed an appended row while a later part saw what had been committed with it. If that length is no longer known, the batch is refused.

**Cost.** A transaction that depends on a length can be `Refused` with no fault, and must be run again. Records have one more field, and batches two.

**Tests.** In `tests/regressions/test_directory.py`: `test_transactions_that_update_all_that_they_depend_on_are_serializable` and the seven after it,
of which three show what is not refused. `lengths.rs` checks which indexes are reported.
