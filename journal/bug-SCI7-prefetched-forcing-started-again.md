# SCI7: a restart replayed prefetched forcing from its start

**Found by** an independent tester (a model).

**How it showed.** Steps took their forcing from `executor.map`, `iter(tqdm(...))`, `ThreadPool.imap` or an SQLite cursor. After one crash the pool held 124 for 220, with status 0 and no warning.

**Cause.** The check of variables gave a constant for every object and generator of twenty modules.

**Fix.** Only named classes are exempt, and no iterator inherits that. See [what the check cannot see](what-the-check-cannot-see.md).

**Cost.** Such a job is warned in its first run, and refused at a restart.

**Tests.** `jobs/test_handles.py`.
