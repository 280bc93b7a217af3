# What huge pages cost, and where else they pay

**Problem.** [Huge pages](huge-pages.md) left four things slower than in `1b35f8d7`: the first sweep of an array of 83% of the node (2 to 4 GB/s, was 7), cold reads into an empty cache,
nodes of 1 GiB, and spills. All figures here are from a crowded virtual machine with an AMD EPYC, where CPU-seconds vary by a third from run to run. Every answer was checked.

## The price of a new page

| CPU-s for each GiB of new shared memory | Just after it was freed | Four seconds later |
|---|--:|--:|
| Small pages | 1.0 | 0.9 |
| Huge pages, one collapse each | 0.21 | 1.7 |
| … eight to a collapse | 0.13 | 1.3 to 2.2 |

This machine reports free huge pages to its host after two seconds, and the host then faults them in again. Small pages come from fragments that are never reported.
So a huge page is five times cheaper than small ones on hardware, and here can be twice as dear. Compaction and the draining of lists, which were suspected, are not the cause.
Collapsing eight at once was not built: it saves 0.08 once, and has the first block wait for all.

That is all of the loss in cold reads. One thread reads 768 MiB of noise into an empty cache; CPU-s for each GB, of the program, its node and the holders:

| | `1b35f8d7` | Now |
|---|--:|--:|
| Just after another program has freed as much memory | 3.5, 3.6, 3.8 | 2.3, 2.4, 2.3 |
| Otherwise | 4.3, 3.7, 3.3 | 4.3, 2.3, 4.3 |

## A crowded cache remade its pages

A new block wanted an empty segment. Evictions leave idle halves, so it got a new huge page, and an idle half was then freed to make up for it, which splits that page.
Twelve sweeps need more idle slots than a node of 1 GiB may keep, so this happened for nearly every block.

Now a block that is only passing through takes any idle pair, or else any idle slot, once the idle slots are at their limit. A block that is likely to stay still gets a page of its own, which heals the scatter.

| 12 threads sweep 1.5 GiB of floats on one node of 1 GiB | GB/s | The node's CPU-s for each GB | The program's |
|---|--:|--:|--:|
| `1b35f8d7` | 1.7 to 2.1 | 0.7 to 0.8 | 0.6 to 0.7 |
| A new page for each pair | 0.8 to 1.1 | 2.7 to 3.2 | 0.4 to 0.5 |
| No huge pages in the cache | 2.1 to 2.5 | 0.8 to 1.1 | 0.5 |
| **Idle slots first** | 2.5 to 3.5 | 0.6 to 0.8 | 0.3 |

## An array that fits was compressed

The cache counted as crowded from 7/8 of its size, and views were kept up to 7/8 of the room. An eighth is right for 256 MiB, and is 3.5 GiB of 29. Both now leave one margin, of 128 MiB and a 64th.
An array of 85% of a node of 16 GiB stays as it was written, and its first sweep gets 40 GB/s. Later ones get 84 to 97, where plain memory got 40 to 87. That run was not made as root.

A user who is not trusted could keep mapped pages from the node for ever, so 5/8 of it, up to 16 GiB, was kept back. A program under the node's own cap can fill that with its heap anyway, so for it that is now 256 MiB.
For others it stays: the directory alone may grow to a quarter of the node. They reach 85% from about 128 GiB.

## Stand-ins

The stencil of the campaign on two nodes of 256 MiB, four sweeps of 1 GiB, one run each:

| | CPU-s of the pagers | Of the nodes' data threads | Memory hits, GB |
|---|--:|--:|--:|
| Small pages (three runs) | 4.8 to 6.5 | 10.8 to 13.9 | 1.5 |
| **Pairs in workspaces** | 3.3 | 11.3 | 1.5 |
| In the cache too, before the cure above | 3.4 | 21.9 | 1.5 |
| … with three times the idle slots | 3.6 | 12.9 | 1.4 |

After the cure, pairs in a stand-in's cache still fall apart (12 to 15 faults for each MiB, of 16), and idle slots take memory that the campaign needs more than processors. They stay off.

A writer that waited for its stores looked again every 0.5 ms, and unmapped one block at a time. With a longer wait and refills of two to four, twelve processes switch 2.8 times for each MiB, where they switched 7.9 times.
Their program now takes 0.41 CPU-s for each GB written (0.58 to 0.66 before; 0.91 to 1.05 in `1b35f8d7`). Its own loop is 0.08 of that, and blanking 0.09, both at memory's rate.
Mapping and unmapping take 0.10, and waking threads most of the rest.

Twelve threads get 1.2 to 1.9 GB/s where twelve processes get 2.0 to 2.6 and wait for the outbox. Their one pager waits for a processor as long as it runs.
A queue of stores two or four times as long changed nothing, and nor did fewer helpers. At 3.1 to 3.7 CPU-s for each GB in all, twelve cores allow under 4 GB/s.

An update hashes a sample of 32 pages when it ends, where it hashed 129.

## Spills

Getting and freeing small private pages was most of a spill's cost. A small C program gave, in CPU-s for each GiB:

| | In | Write-protection | Out |
|---|--:|--:|--:|
| `UFFDIO_COPY` | 0.62 to 0.70 | 0.07 to 0.10 | 0.21 to 0.23 |
| A huge page, copied to and moved in by halves | 0.65 to 1.26 | 0.02 | 0.18 to 0.20 |
| **… moved in whole, and out by halves** | 0.19 to 0.24 | 0.02 | 0.05 to 0.06 |
| … and out whole | 0.19 to 0.21 | 0 | 0.02 to 0.03 |

Using a withdrawn page again would be cheaper still, and wrong: it may yet be in a pipe or a socket, which would then send another block's bytes.

My first version was twice as slow as copying. A fault leaves an empty page table, for which the kernel splits the page, and drops its zeros. So the table is freed first.
A block that has not changed is no longer copied out, and a fork stores a block from the slot that it was withdrawn to.

| `bench/spills.py`, the program's CPU-s | `1b35f8d7` | Before | Now |
|---|--:|--:|--:|
| Write 1 GiB | 1.3 to 2.0 | 1.8 | 0.7 to 0.9 |
| Read it | 0.8 to 1.1 | 2.0 | 0.9 to 1.1 |
| Update it | 1.6 to 2.1 | 2.1 | 1.0 to 1.5 |
| 100 temporaries of 16 MiB | 1.5 to 2.5 | 1.7 | 0.4 to 0.8 |
| 20 forks and updates of 32 MiB | 1.0 to 1.2 | 2.3 | 1.0 to 1.5 |

A fork copies each block out and in again, which shared memory did not need. Kernels before 6.8, and those with no huge pages, copy as before.

### Pieces

Against `1b35f8d7`, seven of the 61 ordinary programs took over 1.05 times the CPU-s in a first pair of runs. Five were level when repeated. The other two, `numpy.correlation` (1.11) and `scipy.detrend` (1.07), walk down columns
of spills, as does `sklearn.eofs`, which was stopped unfinished at 1.15. Each piece left by an `mremap`, which waits for the listener, and three more calls. Now a batch's pieces are moved side by side with `UFFDIO_MOVE`, and what that refuses goes the old way.
Summing the columns of a spill of 500 MiB takes the program 2.5 to 2.6 CPU-s. It took 3.0 to 3.3, and takes **2.1 to 2.4** in `1b35f8d7`. The three programs were not run again.

## The first sweep of cached data

It stays at 0.6 to 0.65 of a later sweep, where 0.8 was asked. For each GB the sum takes 0.065 CPU-s, the node 0.010, the pager 0.007 and page faults 0.004.
On as many cores as threads that allows 0.76. The profiles are flat: a dozen tables, each with an entry for every block. Reaching 0.8 would take runs of blocks as the unit of the index, the policy and the pager alike.

| Tried | Result |
|---|---|
| Fetching a lone missing block whole. A thread's first block was read in pieces, so it was never cached. | Kept. Not measured apart. |
| Up to four calls in flight for each thread | 43 to 48 GB/s, against 42 to 57. Dropped. |
| Taking each of the node's locks once for 16 blocks | 0.009 to 0.010 CPU-s for each GB, against 0.010. Dropped. |

## Patches

A patch of 8 × 64 × 64 floats from rows of 4 KiB is 512 pages, or 2 MiB. Copying those in and dropping them takes 1.8 ms by the table above, before any is fetched. So half of cached Zarr's 4.7 ms needs mapped blocks.
Under `pattern="random"` a view that fits is now kept on small nodes too, and goes by whole blocks once a 32nd of it has come in pieces.

| `bench/patches.py` on a stand-in, ms for each of 300 patches | No hint | Hint |
|---|--:|--:|
| 80 MiB, two runs | 1.2, 1.3 | 0.8, 0.5 |
| 128 MiB, which barely fits; three runs | 2.8, 4.1, 4.1 | 5.6, 2.5, 3.4 |
| 512 MiB, from flash | 19 | 18 |
