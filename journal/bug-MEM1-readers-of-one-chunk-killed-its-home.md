# 24 nodes that read one chunk in place got its home killed

**Found by** an independent tester (a model), as MEM1.

**How it showed.** A program on each of 24 nodes read the same chunk of 32 MiB, with 32 threads. Its home grew from 9 to over 220 MiB within a second.

**Cause.** All the requests waited for one load. Then each copied its MiB at once, and the copies waited for the sockets, outside every budget.

**Fix.** An answer to another node takes room before it is copied or read from flash, and keeps it until the network has its bytes. It holds neither room while the archive is read, nor the chunk while it waits for room. The budget is not that of shards, which must not wait for an archive.

**Cost.** A home has at most a 32nd of its memory on its way to others.

**Tests.** `limits/test_memory_slopes.py::test_many_nodes_that_read_one_chunk_take_little_of_its_home`.
