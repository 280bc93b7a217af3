# A spill is one mapping for life (CL20, CL51)

**Problem.** A spill is what `malloc` gave, so the program may do to it what it does to any private memory. But its blocks were shared memory, and the pager replaced their mappings as they came and went.
So an `mprotect` that passed no wrapper lapsed ([CL51](bug-CL51-mprotect-does-not-last.md)), and a bare `MADV_DONTNEED` left the old bytes or stopped the program ([CL20](dropped-pages.md)).
Each earlier fix tried to notice the call, and left a gap.

**Decision.** The pager never replaces a spill's mapping, and never changes its rights. The kernel then keeps the program's protections by itself. The code is `client/trap/spill_pages.rs`.

| Step | How |
|---|---|
| A block or a piece comes | `UFFDIO_COPY`, which fills a page whatever its rights. |
| It goes | It is write-protected, and then `mremap` with `MREMAP_DONTUNMAP` moves its pages to other addresses, where they are read and unmapped. |
| The program drops pages | `UFFD_EVENT_REMOVE`. |
| Page tables go | An empty stretch is moved likewise, to addresses with the same alignment, which takes its tables along. |
| A fork | The parent reads its protections from `smaps`, and the child sets them on a new mapping. |

## How a block goes

| Option | Why not |
|---|---|
| Write-protect, read through `/proc/self/mem`, then `MADV_DONTNEED` | The first design, and it worked in a small C pager. But the pager's own drops are reported like the program's, and one report for each mapping cannot be matched to its caller. A process that has called `setuid` may not open that file. And before Linux 6.14 a drop leaves its page tables: 2 GiB for each TiB. |
| Read in place with loads, or `process_vm_readv` | A guard page stops both, and at a dropped page the pager would wait for itself. |
| `UFFDIO_MOVE` | It needs Linux 6.8, and equal rights on both sides. |
| Move, with no write-protection and no remap events | It would serve ARM before Linux 6.10. But recent kernels then move no page tables. With remap events the listener must run during the move, so a `MADV_FREE` and a store could both come between the last check and the move. |
| **Write-protect, check for drops, then move** | Chosen. The pager drops nothing, so every report is the program's. |

Only the first and the last were built. `/proc/thread-self/mem` is still used at a fork, for the few blocks that cannot be moved: those that are pinned, or in doubt.

## What a report means

The kernel reports `MADV_DONTNEED` and `MADV_FREE` alike, before it acts, and lets the caller go on as soon as the report is read. That gives three races.

1. *A copy passes a drop.* The listener reads and records under a lock that every copy shares. A copy fails while a report is unread. So it either comes before the drop, or knows of it.
2. *An eviction passes a drop.* A page that is still there after a report has either not been reached yet, and must become zeros, or was freed and then stored to, and must be kept. Its bytes cannot tell:
   the store may be of the same value. So such a block is *in doubt*, and stays until the call is over. Then the page tables are right for both.
3. *A drop passes an eviction.* Once a block is write-protected no store can follow, so zeros are right for both calls.

The report names no thread, and nothing says when the call ends. So the pager waits for a grace period (`client/trap/grace.rs`): until each thread has slept interruptibly, waited in a fault, or had a tick in user mode.
A fixed delay would be a guess. Reading the caller's arguments from `/proc/self/task/*/syscall` fails after `setuid`, and misses `io_uring`.

## Forks

The mapping could be inherited, protections and all. But it would read as zeros until the child had registered it, which another library's fork handler might not wait for. So it stays `MADV_DONTFORK`.
A fork cannot make another thread's `mprotect` or bare `madvise` wait. The parent therefore looks again afterwards, and if either has happened the child loses that spill, loudly.

A fork withdraws a spill's blocks, and each comes back at its next fault. Putting them all back at once would be wasted on a pool of workers, which forks again at once.

## Without userfaultfd

With faults by signal, the pager marks absent pages by their rights, and so overwrites the program's. A zero page with no rights in each absent page would show a drop in `pagemap`. I did not build that: it cannot
close CL51, a bare `mprotect` would open those pages as zeros, and it costs the page tables that must be freed. So there an allocation that does not fit fails, with the remedy.
It first claims the room that the node keeps for views and later spills: without that, a test with 256 MiB failed for an array that did fit. If the node is merely away, or slow to make room, it goes on the heap as it would without saltpan. `SALTPAN_SPILL=always` serves a spill as a view, for programs that are known to make no such call.

## The node's account

A spill's pages used to be shared memory, which the node measured apart from heaps. Now they are private, so the program says how many it has, as it did for pieces. Both sides take them out of its heap, or a window that
grew would use up a claim that had not been written yet. The node used to believe no more than the present allowance. With a whole window at stake, each cut would then count as heap and cause the next, so it now believes what it believed before.
The program tells of a rise late, and of a fall before it happens.

## Cost

`bench/spills.py` on a stand-in of 256 MiB, without kernel faults, on four cores of a busy machine. The old and the new code ran in turn, three times each. The figures are CPU-seconds.

| Step | `1b35f8d7` | One mapping |
|---|---|---|
| Write 1 GiB | 1.51, 1.48, 1.71 | 1.89, 1.92, 1.50 |
| Read it | 0.82, 0.79, 0.72 | 2.30, 2.34, 1.94 |
| Update it | 1.55, 1.51, 1.43 | 1.76, 1.69, 1.67 |
| Update a page of each 64 KiB | 0.13, 0.13, 0.11 | 0.12, 0.11, 0.13 |
| 100 temporaries of 16 MiB, which stay in memory | 1.50, 1.58, 1.24 | 1.62, 1.61, 1.41 |
| 20 forks, each followed by an update of 32 MiB | 0.79, 0.96, 0.68 | 2.34, 2.10, 1.99 |
| The node, for all of these | 3.75, 3.79, 3.31 | 5.06, 5.24, 4.46 |

In elapsed time the write took 1.0 to 1.1 s and now 1.4 to 1.9, the read 0.7 to 0.8 and now 1.6 to 1.9, and the update 0.9 to 1.2 and now 1.5 to 1.7.
A profile of the read is flat: new pages, the two copies, the hashes and the changes of rights each take under a tenth. A block that has not changed is copied out all the same, which could be spared. Views lose three system calls for each mapping.

## Deleted

The second userfaultfd that watched mapped blocks, the locking of spills, and the query for rights before each mapping. A bare `mprotect` on a view is now outside the contract: it may lapse, and the values stay right.

## Wrong guesses

- I first refilled a missing page only if it had been installed at the time of its report. But a caller can be slow enough for read-ahead to install the page before the kernel drops it, and its next access would have spun for ever. Found by reading.
- The first tests tried to evict a block by sweeping another spill, and waited in vain: a sweep evicts its own trail. They now fill the node with small spills.
- I first told the node of evictions afterwards. In between, the heap seemed smaller by what had gone, and each such moment granted it more for good: on a busy machine over 150 of 1,600 arrays of 1 MiB stayed on the heap, where about 105 should.
  Telling first left 120. The rest came from the program and the node each measuring the process, at different moments: with no room at all, the difference was still granted. A claim now carries the program's own figure.
- The listener first waited with `poll`, which fails once a program has set `RLIMIT_NOFILE` to zero. An older test found that.

## What is left

- A bare `MADV_GUARD_INSTALL` is not reported. On a page that is evicted, and whose guard is removed before its block returns, the old bytes come back. Otherwise the pager dies. The C library's call fails under `saltpan exec`. This is [CL85](trial-of-memory.md#cl85-a-guard-on-an-evicted-page), which [a filter](guards.md) has ended since.
- No kernel but Linux 7.3 on x86-64 was run. The others are known from their source, and a kernel without write-protection is simulated.

**Tests.** `tests/views/test_own_memory.py`, with and without kernel faults.
