# K103: `saltpan up --archive` took an empty mount point for the archive

**Found** by an independent tester (a model). `archive` then succeeded, and the only copy was hidden once the mount came.

**Cause.** `up` made the pool's private folder in whatever was at the path.

**Fix.** It never makes that, as real nodes never did. It prints the `mkdir`. To spare only empty folders would miss a mount point with a stray file in it.

**Cost.** One `mkdir` for each new archive that takes stores.

**Test.** `archives/test_letting_go.py::test_k103_*`.
