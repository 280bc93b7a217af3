# Cold reads into a full cache

**Problem.** Twelve readers on idle cores took 1.14 to 1.21 of `1b35f8d7`'s processor time when their node's cache was full, which is a real node's usual state. [It had not been traced](holder-limits.md).

## The cause

In a profile, `MADV_COLLAPSE` took as long on the reading node as all its decoding, although a full cache should need no new page.
A log of every slot taken and freed showed that an eighth of the blocks got new memory, while as much was freed.

A sweep fills a [segment](huge-pages.md) in order, so the rest of that segment is idle meanwhile. So are the segments that evictions have half emptied.
A node of 2 GiB had segments of four slots and might keep 35 slots idle, which is too few for twelve sweeps. It made a page for one sweep and freed another's.
A new huge page costs [up to 1.7 CPU-s for each GiB](huge-page-costs.md) on this virtual machine.

## Options

`taskset -c 0-3 python bench/node.py --mib 1024 --memory 2GiB --phases refill --shapes procs --width 12 --cases ocean-on`, with that log. Each figure is one read of 1,024 blocks.

| | Slots that got new memory | Outcome |
|---|---|---|
| Before | 133, 129 | |
| Take any idle pair instead of a new page | 119, 130 | My first guess. In a model of the slots it also cut mappings from 15 blocks to 2 or 3. |
| Free the idle slots of segments in use last | 122, 152 | |
| Both | 152, 88 | |
| Free empty segments first | 229, 142, 211 | Worse, though the model had favoured it. |
| Twice the idle slots | 82, 33, 74 | It costs 2% of the cache. |
| **Segments half as long** | **38, 14, 14** | Kept. |
| … and empty segments freed first | 24, 15, 41 | No further gain. |

A segment now has one slot for each GiB of the node, rounded down to a power of two, from 2 to 16. So about 20 segments may be idle, and more from 16 GiB on, where nothing changes.
The price is more mappings in a reader, at most about 2,000 for the whole cache on the nodes that change. The first sweep of cached data on 2 GiB took 0.09 to 0.10 CPU-s for each GB, against 0.08 to 0.11.
Other sizes were run only in a unit test of the slots. With many more than twelve sweeps on a small node, pages will be remade again.

## The gain

The same command, in turn, on four cores of a busy virtual AMD EPYC. CPU-s for each GB, of the program, its node and the holders; every answer was checked.

| | `1b35f8d7` | Before | After | After ÷ `1b35f8d7` |
|---|--:|--:|--:|--:|
| Noise | 3.27, 3.23, 3.40 | 3.36, 2.85, 2.78 | 1.86, 2.22, 2.36 | 0.68 |
| Compressed floats | 2.14, 2.18, 1.98 | 2.46, 2.26, 2.30 | 2.10, 2.09, 1.53 | 0.98 |

**The aim of 0.35 is missed.** For noise it allows 1.15, and [the bare passes](holder-limits.md#the-passes-alone) take 1.25 for remote bytes.

## Spills are still dearer to read

Nothing was changed here. `bench/spills.py` on the same four cores, in turn; the program's CPU-s:

| | `1b35f8d7` | `4cc057c6` | Ratio of medians |
|---|--:|--:|--:|
| Write 1 GiB | 1.41, 1.82, 1.84 | 0.64, 0.73, 0.78 | 0.40 |
| Read it | 0.78, 0.75, 0.87 | 1.03, 1.26, 0.87 | **1.32** |
| Update it | 1.19, 1.49, 1.36 | 1.02, 1.48, 1.26 | 0.93 |
| 100 temporaries of 16 MiB | 1.89, 1.81, 2.03 | 0.66, 0.78, 0.42 | 0.35 |
| 20 forks and updates of 32 MiB | 0.85, 1.01, 1.00 | 1.04, 0.93, 1.13 | 1.04 |

A spill is [one private mapping](one-mapping.md), so a block that comes back needs a cleared page and a copy, where `1b35f8d7` mapped its slot.
One more pair, under `perf`, was worse: 2.1 for the read and 1.9 for the forks. In it, getting new huge pages took about a fifth of the program's time and the pager's copies a tenth.
Using a withdrawn page again would save the first, but [it may still be in a pipe or a socket](huge-page-costs.md#spills). Column walks were not measured again.
