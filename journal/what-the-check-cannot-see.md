# What the check cannot see

The [check of variables](checking-a-restart.md) passed over twenty modules whole, as holding "connections, locks or displays". They also hold iterators,
tables, windows and curves (SCI5, SCI7).

| Option | Why not |
|---|---|
| Keep the modules, and except what has `__next__` | It mends SCI7 alone. The next class with a result is missed again. |
| Exempt nothing | A logger, a lock and a communicator cannot be pickled, so nearly every job would be refused. |
| **Name each class, with the part of it that may hold a result** | Chosen: `_restarts/handles.py`. |

A class's entry goes for its subclasses in the same library, but for iterators. Any other object is digested through its pickle, and counts as changed if
that fails. The pickles of `distributed`, `mpi4py`, `sqlite3` and `multiprocessing.pool` would succeed with only a name, so their other classes count as changed too.

| Object | What is digested |
|---|---|
| A progress bar | What it iterates over. The loop of steps itself is a constant. |
| An SQLite connection | Its counts of changes, if it is in memory or in a transaction. A file is an output. |
| A cursor | Its connection. With rows left, it counts as changed. |
| A figure | The numbers and texts of its artists. Its pickle has counters that pickling itself advances. |
| An MPI window | Its memory. |

## Read-only arrays (SCI6)

NumPy tells nobody when an array is unlocked. Unlocking does clear the private flag `_warn_on_write`, but an array with that flag warns whenever a library
asks if it is writable. So an array that could be unlocked is hashed.

That has a limit, since making an array read-only is the manual's remedy for one that is too large to hash, and a spilled one would be read back at every step.
To count those as changed would refuse every job that has followed the manual. The limit is for each array, so that a digest does not depend on which others came before it.
