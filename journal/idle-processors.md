# Mapping a window waited for idle processors

**Problem.** On eight separate machines [k-means had a worse tail](where-the-time-goes.md#the-question-after-the-changes-to-the-data-path) than in `668aae01`. On one machine whose host took a
sixth of the cores, half of the pagers' time went to `smp_call_function_many_cond`, against a tenth on a quiet one.

## The cause

A trace of the interrupts put most of them in the `mmap` that shows a window, while the program's thread waits. That should need none, since nothing was mapped there.
But the fault that asked for the window has made an empty page table. A window of a whole huge page frees that table, and for that the kernel interrupts every processor that the program has lately run on,
also idle ones, and waits for each. An idle virtual processor must first be scheduled by its host. `668aae01` mapped a stand-in's windows in halves, which frees no table.

## The options

| Option | Verdict |
|---|---|
| **`MADV_HUGEPAGE` on the addresses that trap** | Built, for read-only views. The kernel then reports the fault a level higher, before it makes a table. A store would clear a huge page first. |
| Trap with a mapping of an empty file | It would serve stores too, but each piece that is copied in then takes a mapping of its own. |
| Fewer faults, by larger windows | No gain on a quiet machine, below. |

Four sweeps on two nodes, on a crowded machine: the interrupts sent by that `mmap` fell **from 2,262 to 1,020**. Those of the writable views remain.
**That it shortens the tail on separate machines is a guess.** I had no such machines, and cannot choose when a host is busy.

## On a quiet machine

The settings changed from sweep to sweep in one campaign of 96, on 32 virtual cores without AVX-512. Medians of 13 late sweeps of the stencil, and of two runs of five sweeps of k-means:

| | Stencil, s | K-means, s |
|---|--:|--:|
| Before | 0.68 | 0.246, 0.217 |
| No page table | 0.69 | 0.217, 0.215 |
| … and read windows of 4 MiB, not 2 | 0.64 | 0.211, 0.235 |
| … and write windows too | 0.65 | 0.205, 0.244 |
| … both of 8 MiB | 0.64 | 0.240, 0.221 |
| … windows of 2 MiB, decoded two ahead | 0.70 | 0.239, 0.219 |

I had reckoned that three wake-ups for each fault were 40% of k-means. **A quarter of the faults gains it nothing.** The late stencil gains 5%, but with windows of 4 MiB the early sweeps read 13.7 GB
instead of 9.3 to 11.7, which costs about as much. So the windows stay.
