# Eviction: by next use, counted in a range's own blocks

**Problem.** Jobs sweep ranges that are larger than the cache, again and again. LRU then evicts each
block just before it is wanted, and hits nothing. The best policy is Belady's: evict what is wanted
last. It needs the future, and a declaration tells only part of it. It says nothing of the order, and
the main job's stencil starts a new transaction for each sweep, on bytes that did not exist before.

## The policy

Blocks are named by content, so nothing is invalidated. Each range has a *course* that outlives its
transaction, and counts time in blocks visited. A block is expected back one period after its last
visit. The first to go are overwritten blocks; then those kept for peers; then those with no foreseen
use, oldest first; then the expected one that is furthest away. On a cyclic sweep that is the block just
given back, so a fixed part stays.

- **Order of visits, not position.** Distance from the program's position was the first idea. It is
  wrong for four threads with a quarter each, and for a loop over part of a view. Order needs no
  position, and gets both right.
- **A repeat needs no hint.** One block is a landmark. Coming back to it gives the period, and coming
  back more often than declared makes a habit.
- **Written blocks are kept** while memory has no better use, for the sweep that reads them.
- **Small and random reads** take only their pages, and may keep a 32nd of the cache from sweeps.

## Against LRU and the optimum

Replayed in a model with a cache of 160 blocks and 30 sweeps of 512: blocks fetched for each one read.
`cargo test -p saltpan-memory --test eviction -- --nocapture` prints all four sizes, which are kept in
`bench/results/eviction-model.txt`. LRU and the offline optimum live in that test; LRU was never put
in the node.

| Workload | LRU | Ours | Optimum |
|---|---|---|---|
| Declared sweeps | 1.000 | 0.699 | 0.698 |
| No hint, or a transaction for each sweep | 1.000 | 0.709 | 0.698 |
| Two arrays by turns | 1.000 | 0.719 | 0.698 |
| Two ranks at different speeds | 1.000 | 0.611 | 0.594 |
| Four threads | 1.000 | 0.699 | 0.698 |
| Beside a scan of ten times the size | 1.000 | 0.780 | 0.773 |
| Stencil: reads what it last wrote | 1.000 | 0.721 | 0.698 |
| Stencil whose three streams each borrow, 8 blocks apart | 0.349 | 0.291 | 0.266 |

The last row is the weakest: at 152 blocks it fetches 0.192 against 0.080. The distance between the
streams is learnt as the largest seen, and while they start up that is nearly twice the real one.

**A wrong guess.** That row was at first 0.337, no better than LRU. I blamed the rule that stopped
keeping written blocks for the rest of a sweep once one had been evicted. Making it a short pause gave
0.333. The real cause: one block told whether a range's bytes change between passes, and it was the
first, which in a stencil is the fixed boundary. So the node carefully kept blocks that were about to
be overwritten. Now sixteen blocks vote.

## On real processes

One node under a 256 MiB cgroup, and `x.sum()` from Python 30 times: `python bench/sweeps.py`, raw
output in `bench/results/sweeps.txt`. The machine's load was 95 to 190, so the times say little.

| Range | Cache | Flash read for each byte, sweeps 2 to 30 | Least for that cache | Prefetch wasted | Sweep 2, sweep 30 |
|---|---|---|---|---|---|
| 154 MiB | 154 MiB | 0 | 0 | none made | 0.054 s, 0.020 s |
| 307 MiB | 187 MiB | 0.414 | 0.395 | 0 of 3,887 | 0.495 s, 0.535 s |
| 512 MiB | 187 MiB | 0.648 | 0.636 | 0 of 10,124 | 1.407 s, 0.729 s |
| 1,024 MiB | 185 MiB | 0.830 | 0.820 | 0 of 25,606 | 1.868 s, 1.759 s |

Ten sweeps of 320 MiB from a cold start read 0.473 bytes for each byte swept with `sweeps=10`, 0.519
with no hint, and 0.516 with a transaction for each. `tests/views/test_memory.py` holds them to 0.70.

A prefetch counts as wasted when the program gives it back without having had it mapped, and it is then
evicted. One that was mapped ahead of the program and never touched cannot be told from a used one.
