# Huge pages behind views, with blocks of 1 MiB

**Problem.** On a large node, twelve threads swept cached data at 0.25 to 0.31 of plain memory's rate the first time, and a process kept at most 21 GiB mapped. A writer
spent more in page tables than in its own loop. Per GB, in small pages and in huge ones:

| CPU-s for each GB | 4 KiB | 2 MiB |
|---|--:|--:|
| Getting fresh shared memory | 0.8 | 0.13 |
| Freeing it | 0.2 to 0.3 | 0.006 |
| Mapping it and filling the page tables | 0.09, with unmapping | 0.005 |

Summing a GB takes 0.05. So the limit is memory's own rate, and small pages cannot come near it.

## How to get them

| Option | Verdict |
|---|---|
| `MADV_HUGEPAGE`, or a tmpfs with `huge=` | Needs a setting of the machine, or a mount. |
| hugetlbfs | Needs a reserve, which the cache could not give back to programs. |
| **`MADV_COLLAPSE` on one touched page** | Needs Linux 6.1 and nothing else. Where it fails, the same slots get small pages. |
| Blocks of 2 MiB | The simplest, but it doubles every least window on a stand-in, and every fetch for a point. Not built. |
| **Two slots to a huge page** | Built, for nodes of 1 GiB or more. Stand-ins keep single slots. |

A collapse waits for every processor to drain its lists, and visits every mapping of the file, of which a user can make any number. So the node does it on a blocking thread,
16 at a time for each user, and both sides reuse huge pages rather than make them.

**The cache** cuts its slots into segments of up to 16. Each stretch of an array that is swept gets a segment, so its blocks pair up and make one mapping. An evicted slot used to go
straight to the next block, which scatters neighbours for ever. Now it stays idle with its memory until its segment is empty. Idle slots may take 1/48 of the cache; that is the price.
Blocks that are read at random take any idle slot. Neighbouring slots alone had been tried before and gained nothing ([many-threads.md](many-threads.md)): the cost was in the pages.

**A workspace** keys its pairs by the address at which they will be mapped, so the pager's batches did not have to change.

**The cap of 21 GiB** was a third of `vm.max_map_count`, in blocks. The pager now counts only the blocks that do not continue their neighbour's mapping.

## Mapping what is cached

At 100 GB/s a block lasts 10 µs, less than one call to the node. And each thread had to earn its windows from a single page up. But a cached block costs no fetch, so for a view that is
kept whole there is nothing to earn. A fault now asks for the cached blocks after it, up to 64 to a call, and goes on while all hit. A miss falls through to the usual path.

**Mappings that outlast a transaction** were planned, and not built. Mapping anew now costs about 0.02 CPU-s for each GB, program and node together, which is all that they could save.
They would keep the cache pinned by programs that are doing something else.

## What each step gave

One node of 8 GiB, 1.5 GiB of noise, compression off, four cores of a busy machine; medians of the transactions of one run. The program's CPU-s for each GB, of which its own loop is 0.05 to 0.1:

| | First sweep: 1 thread; 4 | Write: 1; 4 | Update: 1; 4 |
|---|--:|--:|--:|
| Before | 0.21; 0.18 | 0.70; 0.92 | 0.61; 0.78 |
| Huge pages, segments and calls for many blocks, not measured apart | 0.058; 0.062 | 0.44; 0.39 | 0.41; 0.48 |

The later steps were steered by counts, for twelve writing threads and three transactions:

| Step | Count | Before | After |
|---|---|--:|--:|
| Windows end on a huge page | Page faults for each MiB | 104 | 84 |
| A waiting thread is shown both blocks of its huge page | Likewise | 92 | 6 |
| The queue of stores is refilled a quarter at a time | Calls of `mremap` | 2,320 to 2,863 | 1,239 |
| Idle huge pages are kept between transactions | Collapses | 307 | 153 |

I expected the first of those to be the cure. It was the second: the thread was woken with half a pair mapped, and its first store made a table of small pages.

Helpers now stay for 200 ms instead of being started for each batch, and the blocks of all waiting threads are cleared in one parallel step. Comparing a block stops once it is known to be stored whole,
which is after half its pages for an update and three for a write. Writable views read at most 256 MiB ahead. Those three were not measured apart.

## On a quiet machine

Twelve cores of an AMD EPYC, `bench/node.c`, eight nodes of 12 GiB with flash in memory, 3 GiB of noise, compression on. Old and new in turn, three runs each, with every answer checked.

| GB/s, and the program's CPU-s for each GB | Before | After |
|---|--:|--:|
| Plain memory, 12 threads | 58 to 71 | 40 to 71 |
| First sweep of cached data, 12 threads | 21 to 25 | 38 to 45 |
| One thread writes | 2.0 to 2.3; 0.55 to 0.61 | 2.8 to 3.0; 0.41 |
| 12 threads write | 2.2 to 2.3; 0.94 to 0.99 | 2.2 to 2.6; 0.47 to 0.51 |
| 12 threads update | 1.6 to 1.8; 0.77 | 2.1 to 2.3; 0.55 to 0.65 |
| One thread reads cold | 2.4 to 2.8; 0.28 to 0.36 | 3.5 to 3.6; 0.17 |
| 24 GiB of floats on one node of 29 GiB: later sweeps (two runs before) | 7 | 57 to 81 |
| … the first sweep after the write, which decompresses the cache | 6.6 to 7.2 | **2.2 to 4.4** |
| … the first sweep of a later transaction | 5 to 9 | 51 to 69 |

- **The first sweep of 3 GiB gets about 0.65 of plain memory's rate, where 0.8 was asked.** The node takes 30 µs for each block when twelve calls run at once, and 10 alone. It takes the cache's lock three times for each.
- **Twelve writers are hardly faster**, also on twelve cores of their own. Their node takes 1.6 to 1.9 CPU-s for each GB, and shares its cores with the holders.
- The last row was 2.5 at first. A call for cached blocks offered each to the tiers, which compressed them one after another, and the copies pushed out the next ones. It no longer does.
- The row before it is a loss, and its cause is not known. I blamed the limit of four collapses at a time, but 16 changed nothing.

## Patches under `pattern="random"`

The hint started no streams, so each row of a patch was a fault. Now streams are learnt as without it, and only read-ahead is off. On a large node the view is also kept whole, so cached blocks are mapped.
`bench/patches.py`, one run each on a busy machine:

| For each patch of 8 × 64 × 64 | No hint | Hint, before | Hint, now |
|---|--:|--:|--:|
| Faults, on 256 MiB | 9 | 430 | 10 |
| ms, on 256 MiB, from flash | 8 to 21 | 245 | 18 |
| ms, on 4 GiB, cached | 4.1 to 5.2 | 3.0 | 0.83 |

## Spills

A quarter of the time of `bench/spills.py` went to freeing workspace slots and faulting them in again: a spill's private copies filled the allowance, and left none for the slots that they pass through.
With a few spare, that is 6%. Against `1b35f8d7`, in two runs, a write now costs 1.0 to 1.3 times the CPU-s, a read 1.4 to 2.2, an update 1.1 to 1.4, and a fork with an update about 2.
The rest is `UFFDIO_COPY` into small private pages, which is the price of [one mapping](one-mapping.md). `UFFDIO_MOVE` (Linux 6.8) could recycle those pages; it was not tried.
