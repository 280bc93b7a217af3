# DS48: values landed at labels that another write had changed

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** One job adds a variable at depths `[1, 2]`. Another overwrites all the stored variables, and gives them depths `[3, 4]`. Both succeeded, and the new variable
lay at `[3, 4]`. In either serial order the second raises. So it went for appends, appending imports and regions. A delayed region needed no race.

**Cause.** Coordinates were compared when the write was planned, and were no condition of its commit.

**Fix.** `python/saltpan/xarray/_labels.py` compares them again once the write holds its locks, if the directory says that they have been written since.

- A write to stored values needs no more: a write that relabels them must replace them too, and so waits for the same locks.
- A delayed chunk of a new variable compares them if its place has been written.
- New rows and variables hold no such lock. Their [revision](one-commit.md) depends on the coordinates' bytes.
- A write that changes labels is refused if a variable that they label has been made or lengthened since it was planned. Its revision depends on that too.
  That goes by the ids and shapes that it saw. By names, a group that had labels of its own, or no variables, refused it every time.
- A region does not write labels that are stored already, since that would refuse the appends and new variables beside it. That goes by the version of its plan, as its comparison does: a tile that came since may have filled them in (`tiles_fill_in_the_same_*`).

**Tests.** `tests/datasets/test_crossed_labels.py`.

**Cost.** One more query for each coordinate that a write gives, and one more read of those that it overwrites. One more query for each delayed chunk. Dask computes a coordinate twice if it replaces written labels. A write that changes labels, or gives over 16 MiB of them as a Dask array, lists the dataset again,
and is refused if a variable is added while it commits. So is a new variable or an append if one of its coordinates is written while it commits, even with the same values: by a write that is no region,
or by a region that gives them as Dask arrays, or has the fill value among them.
An appending import is refused if any of its variables that lack the dimension is written while it runs. A delayed write that replaces Dask coordinates is refused after a move.
