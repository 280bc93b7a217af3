# Points in no order

**Problem.** `temp[t, k, j, i]` with 100,000 observations, and `np.add.at` on as many, did not finish in a minute. Each point was a fault, and each fault
a round trip of half a millisecond. Twenty times *T* allows 0.2 ms a point, which is what the disk and the network take alone. So no tuning could
be enough: many points must be under way at once, and a fault shows only one.

## Many at once

| Option | Verdict |
|---|---|
| Fetch whole blocks | Right for a view that fits, and done there. Otherwise a MiB for each point. |
| Run ahead in a forked copy of the thread, and note where it faults | Would serve C and Fortran too. But the copy would write to whatever the program shares, MPI's buffers among them. Not built. |
| Sort the index, and put the result back in order | One pass, so the fastest here. But we would then own NumPy's rules for indices and repeated stores, and on 60 TB sorted points are as far apart as ever. Not built. |
| **Tell the pager the index, and leave the work to NumPy** | Built. A wrong hint costs time, and never an answer. |

A view must be a plain `ndarray`, which has no hook. So the type's two subscript functions are wrapped (`saltpan-python/src/subscript.rs`), and each ufunc's `at`.
That is intrusive. It is skipped if the type does not look as expected, and "small arrays" in `bench/fits.py` takes 1.06 times as long as without saltpan.
A fault on an announced point gets the next quarter of the room in points.

| 1 GiB on a stand-in; quiet 32-core AMD EPYC, two programs at once | Before | Now | Faults |
|---|--:|--:|--:|
| `numpy.gather` | over 22 s | 3.1 s | 145 |
| `numpy.scatter` | over 22 s | 5.6 s | 151 |

What is left is the node decoding a frame of 64 KiB for each point. At first a forecast forgot the points that it had given. One that was evicted
before its turn then looked unannounced, which ended the forecast early.

Only the first 262,144 points are announced, and `np.take` is not watched. That would not save `train_test_split`: it first shuffles a permutation of 128 MiB
in place, with half that memory, and never reaches the data.

## One at a time

A loop that reads points still waits for each. `bench/points.py` asks for at most twice a direct read and a round trip.

Counting sleeps showed where the time went. The program's node slept 4.3 times for each point, where two are needed. A `FuturesUnordered` that has polled all its futures
wakes its own task, and the runtime answers that by waking another thread. A read went through two of them. A lone run now goes through none: 2.8 sleeps.
In the program, the answer woke the link's thread, which woke the pager. After a lone read of a page, the pager now watches the socket and its queue for up to 0.6 ms.
That costs a processor, so it is not done with fewer than three.

| µs, two runs of each, alternately, on the quiet machine | Read + round trip | Copy call | View | Ratio |
|---|--:|--:|--:|--:|
| Before | 175, 146 | 465, 511 | 622, 574 | 3.6, 3.9 |
| Both changes | 190, 156 | 371, 397 | 387, 393 | 2.0, 2.5 |
| The same, with one data thread on each node (one run) | 152 | 383 | 410 | 2.7 |

**The aim of 2 is narrowly missed.** The last row says that hand-offs within a node no longer matter. A copy call that hits the cache takes 112 µs, which is one more
round trip, between the program and its node. Three processes and a disk make 2 × 105 + 65 = 275 µs of waking and waiting; the other 115 are planning, encryption, checksums
and the fault. To go lower, the node would have to poll, or the program would have to ask the holder itself.
