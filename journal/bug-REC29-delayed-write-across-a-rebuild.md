# REC29: a delayed write succeeded without the chunks that a rebuild had lost

**Found by** an independent tester (a model).

**How it showed.** The computation went on across the rebuild, and one chunk read as fill values.

**Cause.** The last task checked only that the hidden arrays exist.

**Fix.** It asks the directory whether each chunk's range is written.

**Tests.** `tests/datasets/test_writes_across_a_rebuild.py`.

**Cost.** One lookup for each chunk, in the last task.
