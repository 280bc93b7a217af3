# STP8: a restart mixed an input's old and new values

**Found by** an independent tester (a model).

**How it showed.** A job read row 0 before its loop, and its steps wrote the other rows. A colleague corrected row 0, a node was killed, and the job succeeded with 2, 3, 4, 104, 204, 304.

**Cause.** A read of over 1 MiB is compared by version, and that was skipped for any array that steps had changed.

**Fix.** A read that the job's own steps overtake is refused anyway, so the versions of the range itself are now asked for. Since a wait for a change also ends at any append, an array that has only been appended to counts as unchanged. Reads of up to 16 MiB are compared by their bytes, which needs neither.

**Cost.** Such reads are made twice. A larger one is refused at a restart if steps both append to its array and write to it, or if the pool has forgotten which ranges they wrote.

**Tests.** `jobs/test_followed_arrays.py`.
