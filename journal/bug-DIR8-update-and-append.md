# DIR8: `update` was not serializable against an append

**Found by** the independent review of `817c83f`.

**How it showed.** One transaction declared `update(a[-1:])` and `append(1)`, and wrote the last row plus 1. Another appended 100 meanwhile.
The result, `[0, 100, 1]`, is that of no serial order. On an empty array `update` locked nothing at all.

**Cause.** A lock holds the rows that an index meant at the grant. Nothing looked at the length again.

**Fix.** A record lists the length of each array for which an `update` index counts from the end or is open at the end (`SeenLength`). The
directory refuses the commit if that length has changed. A batch keeps the lengths of its parts, and is checked when it is published; no append
can land on its arrays from then on.

At first an update in place still committed, which was [DIR13](bug-DIR13-update-beside-an-append.md).

**Cost.** A transaction that depends on a length can be `Refused` with no fault, and must be run again. Records have one more field, and batches two.

**Tests.** In `tests/transactions/test_directory.py`: `test_transactions_that_update_all_that_they_depend_on_are_serializable` and those after it,
of which some show what is not refused. `lengths.rs` checks which indexes are reported.
