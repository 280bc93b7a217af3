# OPS8: a pause turned a prepared drain into a full one

**Found by** an independent tester (a model).

**How it showed.** The node came back `drained`, and its job could no longer write.

**Cause.** The mode was looked at only for a node that had a lease.

**Fix.** `Leases::drain_wait` is the one rule, with or without a lease. See [what is safe](what-is-safe.md).

**Tests.** `a_prepared_drain_never_ends_by_itself` in `tests/operations/test_what_is_safe.py`.

**Cost.** None.
