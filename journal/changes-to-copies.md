# Changes that reached only a copy

## Workers that fill a write view

**The problem.** joblib's manual has workers fill slices of a `numpy.memmap`. With a write view each slice was pickled as a copy, and the transaction committed zeros in silence. So did `multiprocessing`, `concurrent.futures` and Dask's `store`.

| Option | Result |
|---|---|
| Pickle a slice as a reference, and have the worker write through | It needs the parent's open transaction in other processes and on other nodes, with coherent pages. A batch already does that job. |
| Refuse to pickle a write view | It refuses workers that only read their rows. |
| Refuse a commit whose view was pickled and is still blank | A guess: it misses `update`, and a view that the parent has partly filled. |
| **The copy arrives read-only** | Readers work, and a writer raises. It is the rule that forked children already had, and what joblib does to any array over 1 MB. |

A view is a plain `ndarray`, so `ndarray.__reduce_ex__` is wrapped. `copyreg` was no use: its reducers are not told the protocol, so every array would have lost protocol 5's buffers.

**`np.add.at` ignores the read-only flag** (DAT24), so workers that bin with it still committed zeros.

| Option | Result |
|---|---|
| The copy arrives in read-only memory | The worker dies of SIGSEGV, and a `multiprocessing.Pool` then hangs. |
| It arrives as a subclass with `__array_ufunc__` | `np.asarray` sheds that. |
| `ufunc.at` refuses every read-only array | It changes what unrelated code does. |
| **The pickle names a function of saltpan's, which marks the copy, and `ufunc.at` refuses what is marked** | The pager's wrapper of `at` was there already. It is now on the class, so it also serves NumPy 2.0. The rows of a loop over an array have the same mark. |

The receiver now needs saltpan. A received copy is pickled in the same way again, since Dask's scheduler loads a graph and sends it on.
An `at` that a worker has bound to a name before it imports saltpan is NumPy's own, and like any compiled code that ignores the flag it makes no call that the pool sees.

**`scatter`** has its own serializer for arrays. Once a view is opened in a process that has imported `distributed`, that declines write views, so Dask pickles them.

**Unrelated arrays.** The search for an array's view took any object from a module of NumPy's for a link, and raised for the ctypes classes whose module is `None` (DAT22). It now knows its three kinds of link by their types.

**Cost.** A worker that changes its argument and returns it is refused too, since it makes the same calls. It needs `y.copy()`.

**What gives the pool the same calls.** Whatever copies the bytes without pickling the array only reads the view: `y.copy()`, `np.save`, MPI, Dask's `from_array`, and joblib's files with `mmap_mode="r+"`.

## `attrs["h"].append(x)`

It changed a copy. Lists that save themselves would write to the source when a program edits `dict(a.attrs)` for another array. Frozen lists would refuse `h = attrs["h"]; h.append(x); attrs["h"] = h`.
So the check that refuses `array[0][1] = 5` now covers attributes, with `get` and `setdefault`. `pop` counts behind any chain of indexes and `get`, and not behind another call, as in `.split().pop()`. A copy that the program keeps in a variable and never assigns gives the pool the same calls as a read.

## A sequence class that dropped masks

NumPy takes apart anything with `__len__` and `__getitem__`, and the search for masks went only into registered `Sequence`s. It now uses NumPy's rule.
