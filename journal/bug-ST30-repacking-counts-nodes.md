# ST30: a pool of three domains that was 70% full refused a write

**How it showed.** In seed 39400127 of the maintenance test, thirteen nodes in three failure domains held an array that takes 61% of their flash. Slabs of it were written again one after another, and the tenth got `NoSpace`.

**Found by** the simulated maintenance test.

**Cause.** Once flash is two thirds full, the leader *repacks* windows that would take much less of it as wide stripes. It took the width from the number of nodes, but a stripe has one shard in each failure domain.
So in three domains it had the copies rewritten, and they came out as copies again. That freed nothing, and it joined the slabs into extents of 4 MiB. A slab that was written again had freed its old extent at once.
Now its old bytes stayed, until half of their extent was dead. In that seed they took 18% of the flash, and one domain had no node with room.

**Fix.** Repacking counts the failure domains that are up.

**What it does not change.** A program that writes large extents, and then overwrites small parts of them, still leaves dead bytes. They are freed once they are half of an extent or, when flash is short, a third of a window.

**Tests.** `engine::slabs_in_three_racks_that_are_70_percent_full_are_left_alone_and_can_be_written_again` shows the cause: before, all of its array was rewritten.
`engine::a_pool_of_three_domains_that_is_70_percent_full_takes_one_write_after_another` is the seed.

**Cost.** None.
