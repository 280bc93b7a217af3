# KN7: `for row in a: row[:] = 1` was lost

**Found by** the developers, who admitted it.

**How it showed.** It changed copies, and raised nothing. So did `reversed(a)`, and the fields of records. A loop over a scalar gave no rows.

**Cause.** An array had no `__iter__`, so Python indexed it.

**Fix.** A loop's rows are read-only, and a scalar raises `TypeError`. Unlike [an index](bug-KN7-chained-assignment.md), a loop gives every row a name, so its code cannot tell whether a change is meant for the pool.

**Tests.** `tests/transactions/test_rows_of_a_loop.py`.

**Cost.** A loop that changes its rows for its own use, as with `row -= row.mean()`, raises `ValueError` until it copies them.
