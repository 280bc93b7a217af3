# ST48: spreading over new failure domains stalled although the result would fit

**Found by** `MAINTENANCE_SEEDS=33000008..33000009 cargo test -p saltpan-engine after_any_maint` at `25bd320a`. That seed passes at later commits only because it draws other episodes.

**How it shows.** Ten nodes are put in five domains, so stripes must be cut anew as 3+2, which would fill 80% of the flash. They stay as they are. Nothing is lost, and they count as under-protected.

**Causes.** `Recutting::room_on` wants room for the new shard under `FILL_PERCENT`, 85%, and gives no credit for the old shards that the new cut frees. With five domains, one without room stops every 3+2 cut.

1. **A domain is full of the very shards that must go.** Two shards of 5+2 are two fifths of an extent, and one of 3+2 is a third. Each new cut would free flash there, but none may start.
2. **A shard is larger than the room that is left.** A third of a 4 MiB extent is over 8% of a 16 MiB node, so it fits on none that is 77% full. In the seeded run such extents seem to come from compaction, which was not confirmed. On larger flash this margin shrinks in proportion.

**Tried.** Where a narrower cut frees a domain (old shards there × new data shards > old data shards), let its nodes fill to widening's limit: the pool's mean plus 5%, from 85% up to `OPERATOR_FLASH_PERCENT`.
That cured the first cause in the seeded run, but not the second, and was left out. It has not been run on the tests below, and by the arithmetic it cures neither: 6+2 to 3+2 frees nothing in a rack of two, and two empty nodes keep the mean under 80%.

**Fix.** Spreading judges a holder by what it will have once the old shards are freed (`Recutting::passing_room_on`). A holder may take a new shard if it then ends under 85%,
or if its domain loses as much as it gains and it is the roomiest holder there. Meanwhile it may pass the limit, up to 98%, which leaves the writers' reserve free.
It takes 1% of its flash or one shard at a time, and only if no node of its domain has ordinary room.

**Tests.** `crates/saltpan-engine/tests/engine/spreading.rs` has one for each cause, and a control for each. All end with ten nodes of 16 MiB in five racks, and read every byte back.

| Starts as | Nodes' fill | Under-protected after 300 s, before the fix |
|---|---|---|
| 8 nodes, 120 extents of 640 KiB, 5+2 | 66 to 89% | All |
| 9 nodes, the same extents | 70 to 77% | None |
| 8 nodes, 19 extents of 4,080 KiB, 6+2 | 79% | All |
| 8 nodes, 101 extents of 768 KiB, 6+2 | 81% | None |

A wrong guess: that nodes over 85% are enough. Two racks of four nodes, 88% full, were spread once three roomy domains joined.
