# KN7: `a[0][1] = 5` was lost

**Found by** the developers, who admitted it.

**How it showed.** It changed a copy, and raised nothing.

**Cause.** Indexing gives a plain `ndarray`.

**Fix.** `Array.__getitem__` and `vindex` look at their caller's instructions. If the index is the start of an assignment's target, or of a call such as `.fill`, they raise `TypeError`.

**Tests.** `tests/transactions/test_chained_assignment.py`.

**Cost.** One pass over each calling function's instructions, which is cached. Under `-X no_debug_ranges` there is no check.

| Option | Why not |
|---|---|
| Read-only copies | They break `x = a[:]; x += 1`. |
| A subclass that writes through | `x = a[0]; x[1] = 5` would change the pool. |
| Refuse a store into a copy that has one reference | It misses `a[0][1] += 1` and `a[:].T[1] = 5`, and compiled callers also hold just one. |

A copy that gets a name or is passed on, as in `np.add(x, y, out=a[0])`, cannot be told from ordinary work.
