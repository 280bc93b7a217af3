# Waits that wake only for their own range

An independent tester (a model) found that `wait_for_change` returned for ranges that nobody had written (CHK4). A consumer then takes unwritten values for the producer's.

| Cause | State |
|---|---|
| A range with steps was compared with a tile's span. | Fixed: it is compared with the tile's bytes. |
| A tile of fill values is noted in the map by its span. | Overruled for recent commits. |
| Compaction gives merged entries their newest version. | Overruled for recent commits. |

Each voter keeps the exact shapes of the pool's last 8,192 runs and tiles, in memory alone (`directory/recent_writes.rs`). If those include every write to the array since the caller's version, they decide.
A wait moves that version up as it goes, so its length does not matter.

The map still decides, and may still wake a wait wrongly, if the writes are older than that, if the voter has restarted since, or if one commit has over 1,024 pieces in the array.

| Other option | Why not |
|---|---|
| Keep every write's version in the map | Compaction exists to bound that very memory. |
| Store tiles of fill values exactly | It needs new stored state, and leaves compaction's case. Untried. |
| Raise an error when the map is unsure | The map does not record which of its entries were merged. Untried. |

The tests are in `transactions/test_exact_waits.py`. The record costs a voter about a megabyte, by its types' sizes.
