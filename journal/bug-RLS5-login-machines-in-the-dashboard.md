# RLS5: the dashboard counted login machines' caches as used flash

**Found by** an independent tester (a model), by reading.

**How it shows.** With one holder a quarter full, and a programs-only node that caches as much as four fifths of it, "Flash used" says 105%.

**Cause.** Such a node reports what it uses, and a capacity of 0. The alert left it out, and the panel did not.

**Fix.** The panel has the alert's expression.

**Test.** `operations/test_dashboard.py::test_a_login_machines_cache_is_not_the_pools_flash`.
