# K10: a reader with a small quota stopped an owner from rewriting

**Found by** the independent review of `817c83f`.

**How it showed.** A reader with a quota of 1 MiB kept four versions of 150 MiB, by two views and two batches. The owner, who stored 20% of the pool, got `NoSpace`.

**Cause.** A user who keeps too much was still assured two versions of each array and two batches, each counted apart, and whatever the free flash.

**Fix.** What a user's views and open batches keep is added up. Once that is over their limit, they get a further version of an array that they already keep, or a batch, only if the free flash
has room for as much again, for the owner's next rewrite, and for a margin (`Shares::has_room_to_keep_more`). The versions that they have, and other arrays, can always be read.
Views are not revoked, since a program would be killed for it. A new snapshot is checked as a view is. What snapshots already keep is left to the quota and to `purge`.
The directory hears late that a view or a batch has ended, so the node tries a begin that is refused for old versions again, for about 3 s.

**Cost.** On a pool whose free flash is less than 2.25 times what such a user keeps, that user gets `NoSpace`, which names them, until they drop the old view or end the batch. A view that is still bound to the variable of a loop's `with` counts, so such a loop needs a `del`. The error comes about 3 s late.
The first version that they keep is still never refused.

**Tests.** `test_a_reader_with_a_small_quota_cannot_stop_an_owner_from_rewriting`, `a_reader_that_keeps_too_much_gets_no_more_where_the_owner_could_then_not_rewrite`,
`nor_does_it_get_one_more_by_a_snapshot`, `test_a_reader_is_not_refused_for_a_version_that_it_has_let_go`.
