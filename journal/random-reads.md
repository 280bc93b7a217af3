# What should the cache keep when reads come in no order?

**Problem.** Release 0.2's first version was reported 1.35 times slower than 0.1 when several jobs shared nodes and read rows of a
few MB out of order. `bench/mixed.py` was written to find out why. Each row reader's account gave three causes:

| Reader, 600 rows of 3 MB, cache of about 120 MiB | 0.1 | Before this change | Why |
|---|--:|--:|---|
| Shuffled rows through one large view: bytes fetched ÷ bytes used | 1.35 | 2.3 | Read-ahead past the end of each row. This was the loss; it is the pager's. |
| Shuffled epochs over 384 MB: hits | 7% | 7% | Each row was a scan of its own, with a predictor that had nothing to learn. Only 128 were remembered. |
| Zipf rows: hits | 47% | 45% | The same; and nothing was kept compressed, since no scan repeated. |

So the node had no policy for such reads. They got LRU at best, and in a large view worse: chance returns to a block looked like
trailing streams, so the newest 128 blocks were never evicted, and everything else was.

## Options

| Option | Verdict |
|---|---|
| LRU for everything that does not repeat | Shuffled epochs are nearly its worst case: a cache of a share *c* hits about *c*²/2, where any fixed subset hits *c*. |
| Predict each block's next use from its last gaps | In shuffled epochs the last gap says nothing about the next. Turned down on paper. |
| Admit by frequency alone (TinyLFU) | A block that is read in this epoch always leads those that are not yet, and evicts them just before their turn. |
| **Frequency with a margin, behind an LRU queue** | Chosen: `saltpan-memory/src/frequency.rs`. |

A range of under eight blocks is no longer a scan, nor is a large one whose sampled blocks do not come back after one period. Their
blocks are counted by content, cached or not. While such blocks are read again and do not all fit, they are kept compressed.

Misses for each read in the model, with a cache of 160 blocks (`cargo test -p saltpan-memory --test eviction -- --nocapture`):

| Workload, 512 and 1,536 blocks | LRU | First attempt | Now | Optimum |
|---|--:|--:|--:|--:|
| Zipf rows | 0.328, 0.501 | 0.341, 0.427 | 0.272, 0.389 | 0.165, 0.291 |
| Shuffled epochs | 0.945, 0.994 | 0.855, 0.984 | 0.763, 0.936 | 0.697, 0.899 |
| Zipf rows, then a moving window | 0.046, 0.058 | 0.047, 0.060 | 0.045, 0.051 | 0.035, 0.044 |

The sweeps of [eviction.md](eviction.md) are unchanged, but for the three-stream stencil that nearly fits: 0.203 for 0.192. On real nodes, with data
that compresses 2.3 times, the shuffled reader now hits 45% and the Zipf reader 57%. With noise they hit 12% and 47%.

## Wrong guesses

- **"One late visit against one on time tells a random order from a sweep."** A shuffled block is within a quarter of its period 44% of the
  time, so the verdict flipped back and forth. That is the first attempt above. The tolerance is now an eighth, and a miss counts twice.
- **"Reads that come close together need not move the clock."** A moving window then thrashed in the LRU queue, beside a frequent queue
  that never aged: 0.149 where LRU has 0.046. Every miss moves the clock now.
- **"Compress only the frequent blocks."** In a job of a few seconds, the queue filled too late to matter: hits rose from 7% only to 17%.

## A cached field on a large node

Sixteen threads over 8 GiB in a node of 14 GiB had one pass in three at a seventeenth of a plain array's rate. A profile showed the *node* compressing
during the pass. The field was counted twice, as the blocks that had just been written and as the blocks that were being swept, so the cache
thought that it would not fit. It now takes the larger of the two. The node's share of the samples fell from 28% to 8%.

Keeping consecutive blocks in consecutive slots, so that one `mmap` covers many, was turned down. It would save about 6% of the samples, and only
until the cache has filled once: after that a block takes over whichever slot is evicted, since fresh pages cost far more.

## Points that are read one at a time

`field[row, column]` in a loop fetched a page of the map for every point: 999 for 1,000 points, of a map that had one entry. A page reached no further than
the transaction's own range, here four bytes. For a range of up to 16 MiB it now reaches a GiB further, or to the next page that is cached.

## Thousands of small updates

These had become 1.15 times slower than at 0.1 (`bench/mixed.py --cases updates`). The cache has no part in it: the gateway takes 5% of the nodes' time, and the voters half.

- **A round trip had been added while the lock was held.** A begin that is told where a cached map has changed got no page of it, and what is updated has usually
  just changed: 1.03 pages were fetched for each update. An update now always gets its page, and a small one gets it with its locks, which saves a second round trip.
- **Boxes of a few cells had become tiles**, which take the voters some 30 times as long as a run, and which compaction cannot merge across holes. A box
  of under 32 runs and 64 KiB is committed as runs again.

I first suspected the codec, which had 23% of the profile: a fragmented row decodes its frame once for each fragment. But noise, which is not compressed, was just as slow, so that is left as it is.
What remains is three syncs in series: the lock, the data and the commit.

## Results

On a quiet 32-core AMD EPYC ([raw](../bench/results/mixed.txt)); medians of three runs against 0.1, for data that compresses and for noise. They include the new pager.

| | Before | Now | Asked |
|---|--:|--:|--:|
| Several jobs at once ÷ 0.1 | 0.89, 0.95 | 0.78, 0.71 | 0.8: met |
| Small updates ÷ 0.1 | 1.15, 1.18 | 1.09, 1.10 | 0.8: **missed** |
| 16 threads over cached data ÷ a plain array, one run: just written; later | 0.29; 0.62 (noise) | 0.47, 0.35; 0.54, 0.56 | 0.5: **missed in the first pass** |
| A random point through a view ÷ a direct read and a round trip, one run | not measured | 2.8 | 2: **missed** |

This benchmark never showed the 1.35 that had been reported, perhaps because 0.1 fetches a whole block for each of its points. Of a remote point's 511 µs,
109 pass between the program and its node, 315 in the node and the holder (where the disk and the network alone take 180), and 87 in the pager.
Nothing was changed in the node for that.
