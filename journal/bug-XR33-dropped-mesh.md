# XR33: `--drop mesh` let the parts of a mesh be joined

**Found by** an independent tester (a model), as a lead.

**How it showed.** The second file's faces pointed at the first one's nodes. Dropping the nodes' coordinates did the same.

**Cause.** Only the variables that were kept were asked which ones hold positions.

**Fix.** A file's dataset keeps the axes and attributes of those that were dropped, and `_pointers.declared` reads them too.

**Tests.** `tests/transfer/test_dropped_descriptions.py`.

**Cost.** None.
