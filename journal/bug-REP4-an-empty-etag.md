# REP4: an object with an empty ETag read as a mix of old and new

**Found** by an independent tester (a model). A gateway over a file system gave `ETag: ""`, and the file was rewritten at the same size.

**Cause.** The empty string counted as a fingerprint.

**Fix.** The import copies such a variable, with a warning, and a node admits no table with an empty tag. Tables that 0.4 stored stay readable, so the changelog says to keep those.

**Cost.** Such servers cannot be read in place.

**Test.** `s3/test_archives.py::test_rep4_*`.
