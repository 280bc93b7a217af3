# One read of a point's series got its node killed

**Found by** an independent tester (a model), as DSK2.

**How it showed.** `a[::4, 5, 7]` of 768 GiB, which is under 1 MiB, killed a node of 64 MiB. Release 0.3 survived it.

**Cause.** A thin read opened the frame index of every extent that it spans before it read any, and kept them all, outside the cache's bound.

**Fix.** `Reads` opens 32 parts at a time, as one of the reads that are under way, and drops each once it is sorted. At most 64 are open.

**Cost.** Not measured. Picking now starts after the first 32 indexes, and overlaps the rest.

**Tests.** `limits/test_memory_slopes.py::test_a_points_series_takes_no_more_for_spanning_more`.
