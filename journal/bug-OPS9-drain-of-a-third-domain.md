# OPS9: the drain of a third domain's last node was accepted

**Found by** an independent tester (a model).

**How it showed.** With another domain down, the drain began and could never end.

**Cause.** The check applied only to pools of three domains, and counted those that were up.

**Fix.** `Membership::check_enough_without` counts the domains that the pool has. Entries of format 8 replay by the old count.

**Tests.** `the_drain_of_a_third_domains_last_node_is_turned_down` in `tests/operations/test_what_is_safe.py`.

**Cost.** None.
