# DSF5: a forgotten name dropped files, and `parallel=True` found no dataset (fixed in part)

**Found by** an independent tester (a model).

**How it showed.** `saltpan import 'a*.nc' 'b*.nc'` took the second pattern for the name, and left out its files. `open_mfdataset(parallel=True)` raised `NotFound`.

**Cause.** The check for a forgotten name did not expand patterns. The backend looked for `open_mfdataset` only in its own thread.

**Fix.** The name is expanded like a source. The backend looks in every thread, and otherwise says what to do.

**Tests.** `tests/datasets/test_several_names.py`.

**Cost.** None.

**What is left.** A task in another process gets only the absolute path, and cannot know which part was the caller's working directory. A guess could open another dataset. `several_datasets_are_opened_by_other_processes` is expected to fail.
