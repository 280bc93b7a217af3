# ARR8: a repeated Dask task fails an import

**Found by** an independent tester (a model).

**How it showed.** A Dask worker died while it held the result of an import's finished task. The import raised `NotRepeatable`, and had to be run again.

**Cause.** The task updates a flag, so the guard against repeated updates refuses it, although it would find the flag set and write nothing.

**Fix.** The task declares a write and a read of its flag, in place of an update. The write takes the same lock, and a task that only writes may be repeated.

**Test.** The one in `datasets/test_several_names.py` whose docstring has this id.
