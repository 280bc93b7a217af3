# Changes that reached only a copy

## Workers that fill a write view

**The problem.** joblib's manual has workers fill slices of a `numpy.memmap`. With a write view each slice was pickled as a copy, and the transaction committed zeros in silence. So did `multiprocessing`, `concurrent.futures` and Dask's `store`.

| Option | Result |
|---|---|
| Pickle a slice as a reference, and have the worker write through | It needs the parent's open transaction in other processes and on other nodes, with coherent pages. A batch already does that job. |
| Refuse to pickle a write view | It refuses workers that only read their rows. |
| Refuse a commit whose view was pickled and is still blank | A guess: it misses `update`, and a view that the parent has partly filled. |
| **The copy arrives read-only** | Readers work, and a writer raises. It is the rule that forked children already had, and what joblib does to any array over 1 MB. |

A view is a plain `ndarray`, so `ndarray.__reduce_ex__` is wrapped. `copyreg` was no use: its reducers are not told the protocol, so every array would have lost protocol 5's buffers. The pickle names only NumPy.

**Cost.** A worker that changes its argument and returns it is refused too, since it makes the same calls. It needs `y.copy()`.

**What gives the pool the same calls.** Whatever copies the bytes without pickling the array only reads the view: `y.copy()`, `np.save`, MPI, Dask's `scatter` and `from_array`, and joblib's files with `mmap_mode="r+"`.

## `attrs["h"].append(x)`

It changed a copy. Lists that save themselves would write to the source when a program edits `dict(a.attrs)` for another array. Frozen lists would refuse `h = attrs["h"]; h.append(x); attrs["h"] = h`.
So the check that refuses `array[0][1] = 5` now covers attributes, with `get` and `setdefault`. A copy that the program keeps in a variable and never assigns gives the pool the same calls as a read.

## A sequence class that dropped masks

NumPy takes apart anything with `__len__` and `__getitem__`, and the search for masks went only into registered `Sequence`s. It now uses NumPy's rule.
