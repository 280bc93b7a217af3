# A million tiny chunks in place filled their nodes' memory

**Found by** an independent tester (a model), as TIR2.

**How it showed.** Reading a netCDF file of 40 MB in place, whose every record is a chunk of 32 bytes, filled the node's memory for good, and got programs and the node killed.

**Cause.** Every chunk became a shard of the shard cache, which looked only at the flash. Each shard takes some hundreds of bytes of memory. Bounding those alone would have left a second leak: each chunk that the flash did not take started a task that slept for 30 s.

**Fix.** A node stages one piece for each 8 KiB of its memory, and one timer expires all the chunks in memory.

**Cost.** A node of 256 MiB stages 32,768 chunks at most, and reads others from their files. `saltpan stage` says how much did not fit.

**Tests.** `limits/test_memory_slopes.py::test_tiny_chunks_in_place_take_a_bounded_part_of_the_heap`.
