# USR12: fifty threads with a small view each got their program killed

**Found by** an independent tester (a model).

**How it showed.** Three such programs took 160 MiB of a node's 256, and the kernel killed one or two.

**Cause.** A small view is pinned whole while it is opened. The node grants what is pinned even beyond its room, up to half of its memory for each program.

**Fix.** The library's own pins, which last a moment, take turns within the program's share of the node's read-ahead.

**Tests.** `tests/views/test_many_writers.py`.

**Cost.** On a small node, threads open small views a few at a time.
