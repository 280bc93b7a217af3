# ARR8: a repeated Dask task fails an import (open)

**Found by** an independent tester (a model).

**How it showed.** A Dask worker died while it held the result of an import's finished task. The import raised `NotRepeatable`, and had to be run again.

**Cause.** The task updates a flag, so the guard against repeated updates refuses it, although it would find the flag set and write nothing.

**Why it is open.** No fix has been tried. That transaction could be exempt from the guard.

**Test.** The one in `datasets/test_several_names.py` that is marked with this id.
