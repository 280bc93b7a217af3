# A trial of spills, the fill value and MPI's datatypes

A model that wrote none of [one-mapping](one-mapping.md), [write-views-start-as-fill](write-views-start-as-fill.md) or [mpi-datatypes](mpi-datatypes.md) read them, and tried
to get wrong bytes from them. Each finding was made by reading, and failed as a test before it was mended. Only Linux 7.3 on x86-64 was run, on a processor without protection keys.

## What did not hold

| Finding | Cause | Cure |
|---|---|---|
| A forked child read zeros from a new small allocation. | Small spills share a mapping, and the last owner of those addresses had set `MADV_WIPEONFORK`. Only its rights were reset. | Reuse resets that too, and the protection key. The key's case could not be run. |
| A thread faulted for ever on a page in memory whose guard had been installed and removed. | The pager looked for missing pages only after a reported drop, and a guard is not reported. | It always asks the page tables. The flag is gone. |
| Under MPICH, a receive with gaps, over `INT_MAX` elements and a count past the view's end died of SIGSEGV. | Its copy keeps the gaps, and all of that is loaded. | It stops with a message. Serving it would fill a copy of 2 GiB or more for each call. |

## CL85: a guard on an evicted page

A bare `MADV_GUARD_INSTALL` drops a page's bytes. If the page is evicted, and the guard is removed before its block returns, the old bytes come back where zeros are due.
The kernel sends no event, and the page's entry in `pagemap` is 0 before and after. These were tried in a small C program:

| Option | Result | Why not |
|---|---|---|
| Leave a write-protection marker in each evicted page (`UFFD_FEATURE_WP_UNPOPULATED`) | It shows the drop: the entry went from `0x420000000000003f` to 0. | A marker needs its page table, so none could be freed: 32,824 kB for 16 GiB. A node of 256 MiB would be full of them at 128 GiB of temporaries, in programs that never use a guard. A forked child would need its own. |
| Look for the flag `gu` in `smaps`, which outlasts the guard | It was set after the removal. | It says neither which page nor when, so the program could only be stopped. It must be read for every block or piece that returns, and one reading took 6.6 ms with 200 MiB resident. To our knowledge the first kernels with guards lack it. |
| Lock the spill, so that the call fails | It failed. | `RLIMIT_MEMLOCK` was 8 MiB. |

So a cure exists, but it breaks the memory cap for all large spills, and we chose the cap. The C library's call fails under `saltpan exec`. A guard that is still in place when
the pager moves or fills its page ends the program. [A filter](guards.md) has ended this since.

## Held datatypes tip MPICH 4.0 over (CL86)

saltpan held at most 512 types, and MPICH's bug begins at about 780. MPICH keeps a pending receive's type too, so the holds matter once the messages have arrived.
On MPICH 4.0.2 each of these was right on ordinary memory. On a view, a later `MPI_Bsend` went wrong:

| The program | Before | Now |
|---|---|---|
| keeps 600 types, then starts 500 receives with a type each | Wrong bytes, in silence | Stopped before the send |
| has no other type, and starts 400 receives with a resized vector each, which takes two handles | MPICH's assertion failed | Stopped before the send |
| starts 500 receives, then makes 600 types | Wrong bytes, in silence | Wrong bytes, then stopped at the wait |

MPICH 4.0 numbers its handles and reuses free ones first, so a handle's number tells how many have been alive together, at least. From 750 on, only 32 types may be held.
That is checked when a hold is made and when it ends. It narrows the fault and does not close it: the third row remains, and so do 32 holds or fewer beside some 750 other handles.

| Option | Why not |
|---|---|
| A lower limit alone | Any limit leaves a count of the program's own types at which the holds matter, and it stops more programs that are right. |
| No holds at all from 750 on | It would stop programs with a thousand types of their own and one pending receive, which are right today. |
| Wrap the constructors of types | The library's scope is frozen, and an early lookup bypasses a wrapper. |
| Hold nothing, and rebuild the type from its constructors at the wait | This would close it. But saltpan would make datatypes again, which caused five bugs, so it is no small change. |

**A wrong guess.** The first test left the receives unmatched, and failed on ordinary memory too.

## What held

- **Spills**, with and without kernel faults: ten runs of 300 random calls against a model, with 15 kinds of advice, protections, evictions, forks and a `realloc`.
  With 400 MiB on 64 MiB of flash, drops and a protection, the parent read every word right. Its child died of SIGBUS after a warning, as documented.
- **The fill value**: 30 random histories of 20 steps against NumPy, with items of 3, 4 and 4,099 bytes. They have steps, tiles beside another writer, batches, appends, truncation, snapshots,
  backups and restores. Six are kept in `tests/transactions/test_fill_histories.py`. Delayed Dask writes and appends of zeros and NaN were right in three chunkings.
- **By reading only**: compaction never sees `SeriesId::FILL`, since merging and publishing both turn it into a hole. A pool of `1b35f8d7` has only `SeriesId::ZEROS`, whose meaning is unchanged.

C and Fortran were not tried afresh for the fill value. They share the client's views with Python.
