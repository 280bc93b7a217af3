# CHK4: `wait_for_change` returned for a range that nobody had written

**Found by** an independent tester (a model).

**How it showed.** A consumer woke after a write to a neighbouring tile or row, and took unwritten values for the producer's. After [the first fix](exact-waits.md) that still happened once the pool had
written 8,192 more pieces, or the voter had restarted.

**Cause.** The map answered yes wherever it was unsure. It is unsure in six ways: a tile of holes is noted by its span; records of holes are merged in pairs; a hole that an overlay merges gets the
merge's version; compaction gives merged entries their newest version; old records of batches are merged; and a search runs out of steps.

**Fix.** The answer is yes, no or an error (`arrays/write_history.rs`).

- Every write to a map is noted where it is mapped, whatever command made it. The last 4,096 shapes of an array, and 16,384 in all, are kept in the Raft snapshot, and decide if they reach back far enough.
- Holes have a second log of that size, so other writes do not push a land tile out.
- A map notes the versions that it overstates, as it does so. Its other stamps are believed.
- What is left raises `NotFound`, with the reason `forgotten`. xarray's own checks take that for a change, as before.

| Other option | Why not |
|---|---|
| Keep every write's version | It grows without bound, and compaction exists to bound that memory. |
| Only the error | A live consumer beside a land tile would get it after any restart, and in any busy pool. |
| `Unavailable` as the error | Consumers take that for a timeout, and would ask again for ever. |

**Tests.** `transactions/test_exact_waits.py`; `directory::waits`. The directory's random tests of runs, tiles, overlays and joint commits now demand the exact answer, where they allowed a needless yes.

**Cost.** Up to 1.5 MiB of shapes on a voter, by their types' sizes, with a record for each array that has any, and the same shapes in each Raft snapshot. A consumer that is thousands of writes behind on a compacted array
may get the error where its range had in fact changed. So may one whose `since` is from before the upgrade to format 9.
