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

## Later: admit only the threads whose windows fit

The new pager gave 32 threads of `KMeans` pieces of 128 KiB each: 8,000 faults for each iteration, every byte copied twice, and all of it on the pager's thread.
Load control did nothing, since a page or two of each row did fit. It now asks how many threads can have *full* windows: a block of each view, or a frame of each row.
That is about five on a stand-in, and no limit on a large node. Every thread that faults takes part.

Threads that meet at a barrier would then wait for each other. So whenever no running thread has needed a page for 3 ms, one more is let in. An iteration now takes
about 1,500 faults, and `sklearn.pca` takes 4.3 s where it took 12.4. A turn is never taken back early, so threads that start with tiny windows all keep running.

Fewer threads of OpenMP looked simpler, and was built first. But scikit-learn sums in `float32` for each thread. With four threads its centres were wrong by far more than
rounding, also in RAM, and it spent minutes refilling empty clusters. **The number of threads is part of a program's answer.** Only OpenBLAS is limited, since
its buffers would otherwise kill the program ([ordinary-programs.md](ordinary-programs.md)).

## Later: the first pass on a large node

A pass just after the write took 0.34 to 0.38 s, a later one 0.21 to 0.23, and a plain array 0.09 to 0.11 (8 GiB, 16 threads, the quiet machine).

- **Neighbouring blocks in neighbouring slots**, so that one `mmap` covers a window, gained nothing: 0.28 to 0.38 s, and 0.21 to 0.23. It is commit 8ada3a8, and was removed.
- `strace` then showed the link's thread freeing the writer's 330 idle slots during the first pass, while the node's answers waited for it. It now frees 16 at a time.
