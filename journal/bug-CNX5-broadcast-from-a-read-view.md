# CNX5: a broadcast from a read view killed its root

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** `saltpan_broadcast` died of SIGSEGV.

**Cause.** It copied the result onto the root's own data too.

**Fix.** The root only reads its data.

**Cost.** None.

**Tests.** `test_the_root_may_broadcast_a_read_view`.
