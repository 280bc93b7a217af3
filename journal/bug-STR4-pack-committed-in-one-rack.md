# STR4: a pack was committed with all its copies in one rack of three

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** Ranks wrote while the pool had two racks, and committed 5 s after a third had joined. Losing one rack then lost confirmed rows.

**Cause.** An end call [spread its own extents](bug-ST15-open-transaction-and-new-domains.md), but not the packs that its record named.

**Fix.** One test, `OpenExtent::is_unspread`, is applied to both. Ranks whose pack fails it make another. The test also covers a third domain that has joined and is down again: an extent that
would not survive the loss of either other domain is placed anew.

**Tests.** `engine::a_pack_that_was_placed_before_a_third_domain_joined_is_not_committed`, `engine::a_commit_survives_either_rack_if_a_third_has_joined_and_died`.

**Cost.** Such a pack is sent twice.
