# DS119: DS115 remained where Dask's scheduler is reached by `ws://`

**Found by** an independent tester of the fix of [DS115](bug-DS115-exiting-childs-threads-cannot-write.md).

**How it showed.** A thread of a task's exiting child raised `RuntimeError` when it wrote, and the task succeeded.

**Cause.** The websocket client has the event loop look even a numeric address up, and the loop does that through an executor.

**Fix.** The loop that asks the scheduler looks addresses up itself.

**Test.** The case `ws` in `tests/datasets/test_exiting_children.py`.

**Cost.** None.
