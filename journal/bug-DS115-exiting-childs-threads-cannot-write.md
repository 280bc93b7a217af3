# DS115: a thread of a Dask task's child could not write while the child waited for it

**Found by** an independent tester of the Python package. The fix of DS111 had caused it.

**How it showed.** The child's function returned before its thread wrote. The write raised `RuntimeError` in that thread, and the task succeeded.

**Cause.** The scheduler was asked through an executor, which takes no work once Python has begun to exit.

**Fix.** A thread that runs no event loop asks the scheduler itself.

**Test.** `tests/datasets/test_exiting_children.py`.

**Cost.** None. A write from inside a running event loop still needs the executor, and raises at that stage.
