# XR38: `open_mfdataset` raised `NotFound`

**Found by** an independent tester (a model), as a lead.

**How it showed.** It did so for any list of names.

**Cause.** xarray makes each an absolute path.

**Fix.** Under that call, the backend takes the working directory off again. xarray matches patterns against files, before any backend is asked. With `parallel=True` it still raises: a worker may have another working directory, and would then open another dataset.

**Tests.** `tests/datasets/test_ordinary_calls.py`.

**Cost.** None.
