# Many threads on one view

One thread, the pager, makes every decision for a connection's views. That keeps its state free of locks, and it was the bottleneck in two
ways. The raw lines for the large node are in `bench/results/access-orders.txt`.

## A large node

**Problem.** Sixteen threads that summed 8 GiB, all of it in the node's memory, got 0.02 to 0.05 of a plain array's rate. A plain array takes
14 µs for each MiB. For each MiB the pager made a request, a mapping, two `madvise` calls and a pass over the page tables, and it took blocks
out a few at a time, each with a round trip to the listener. Its limits were those of a stand-in.

A pager for each thread would have needed the shared window behind locks, and mapping takes one lock for the whole process in any case. So
there is still one pager, which does less for each block, and hands out what is left.

- **Limits grow with the node:** read-ahead to 2 GiB, tripwires up to 32 blocks apart, calls in flight, and stores behind a writer. A
  stand-in's are as they were.
- **Blocks are mapped and evicted in batches.** Neighbouring slots share one `mmap`, and a run shares its `madvise` calls.
- **Three threads or more fill their own page tables**, as they go.
- **Clearing, hashing and emptying page tables are spread over threads** (`parallel.rs`). The pager waits for them, so there are no new states.

| `--orders cached --mib 8192 --memory 14GiB --threads 16 --nodes 1` | Plain | Just written | A later pass | Plain ÷ view |
|---|--:|--:|--:|--:|
| Noise | 0.115 s | 1.04 s | 0.42 s | 0.11 and 0.27 |
| Compressible | 0.122 s | 0.92 s | 1.49 s | 0.13 and 0.08 |

These are single runs on a quiet 32-core AMD EPYC, and **miss the 0.5 that was asked**. They time the pass alone, not the unmapping after it.
Writing the noise reached 0.54 GB/s on a disk that takes 1.6, where 0.7 of the disk was asked. I did not find that bottleneck. The compressible
run, which came second, took its input three times as fast, so the virtual machine's first touch of its memory may be much of it.

Two changes came after those runs, and **have not been timed on a quiet machine**. They were steered by the pager thread's own processor time,
for 3 GiB on a busy one.

| | µs for each block |
|---|--:|
| Page tables emptied a block at a time, in parallel. Each call interrupted all sixteen threads. | 51 |
| Emptied in runs (in the table above); and `MADV_SEQUENTIAL`, since the kernel moved each page between its lists, under one lock | 30 |
| A view that fits stays mapped while many threads sweep it, and is unmapped in parallel at its end | 20 to 23 |

Evicting on another thread, with the pager not waiting, looked like the cure. It is not: emptying page tables holds the lock that the next
`mmap` needs. A view of over 21 GiB cannot stay mapped (`vm.max_map_count`), and still pays for eviction as it goes.

## A small node

**Problem.** With 32 threads, `KMeans.fit` on 307 MiB wants about a hundred blocks at once, and a stand-in has room for about 40. Taking
turns ([numpy-temporaries.md](numpy-temporaries.md)) made it finish, but each turn fetched its blocks anew.

| Three iterations, 32 threads | Fetched from the node | Time |
|---|--:|--:|
| Turns | 40 GiB | 61 s |
| **Pieces of 64 to 256 KiB for all**, once six threads or more have had to queue | 15 GiB | 32 s |

One run each, on a machine at a load of 70 to 100, so trust the bytes. Turns remain for fewer threads, and for walks whose strips do not fit.
