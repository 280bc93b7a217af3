# TIR13: an import in place of a million small chunks was killed for memory

**Found** by an independent tester (a model). It had 32 files of 36,000 chunks each, on a stand-in of 256 MiB.

**Cause.** A task kept a dictionary entry of about 300 bytes for each chunk of all its files. HDF5 also cached each open file's whole index.

**Fix.** The listing is four sorted arrays, with 24 bytes for each chunk. That alone was still killed, so a file of over 4,096 chunks also gets a metadata cache of 64 KiB, for copies too.

**Cost.** A binary search for each chunk.

**Test.** `archives/test_formats.py::test_tir13_*`.
