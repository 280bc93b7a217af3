# VW5: slots that connections take without asking outgrew the slack

**Found by** a run of the tests.

**How it showed.** In about 40% of runs, a cgroup of 1 GiB killed a program whose twelve writers started while the governor's thread was stopped. The last release did the same.

**Cause.** Each connection may take four slots without a ticket, and the governor did not count them. They had to fit in the half of the slack that is never granted.
That is 28 MiB on this node, and twelve connections take 48. When the cache grew to its capacity and the grants were used too, the sum passed the cap.

**Fix.** Under a cgroup, the gauge adds up what each connection may still take without asking. Beyond a quarter of the slack, that counts as promised: it is not granted, and the cache makes way for it.
A ticket for those slots would have cost every small transaction a round trip.

At most one slack's worth is counted, or a crowd of idle connections would empty the cache. That covers 17 idle connections on a node of 1 GiB, and 87 on one of 8 GiB.
More than that, all starting while the governor is late, can still pass the cap.

**Tests.** `tests/views/test_large_nodes.py`: `writers_that_start_on_a_full_cache_wait_for_a_late_governor`, unchanged, passed 18 times in a row, three at once.
Use at the end of the pause was at most 992 MiB in 14 runs. Before, four of six runs were killed, and the others reached 1,012 and 1,019.
`crates/saltpan-memory/tests/budget.rs`: `all_that_is_granted_fits_beside_what_connections_take_without_asking`.

**Cost.** On a capped node of 1 GiB, each idle connection after the seventh takes 4 MiB from the cache, up to 42 MiB. With 8 GiB it is each after the 35th, up to 210 MiB.
