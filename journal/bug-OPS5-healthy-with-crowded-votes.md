# OPS5: healthy with three of five votes in one rack

**Found by** an independent tester (a model).

**How it showed.** A script that rebooted racks in turn, and waited for `healthy`, stopped the pool.

**Cause.** `status` only counted the voters.

**Fix.** The pool is `degraded` until every voter that the leader wants has its vote. Where one domain must keep half of the votes, a note says so.

**Tests.** `a_healthy_pool_has_no_majority_of_its_votes_in_one_rack` in `tests/operations/test_what_is_safe.py`.

**Cost.** `healthy` comes, and `saltpan up` returns, only once the votes have moved.
