# Timing release 0.3

**Problem.** The results mixed three releases, many aims rested on one run, and the peers had not been run on nodes in which the field fits.
The plan was three runs of each, in turn, on an idle machine. [Results](../docs/results.md) has the figures, and [the raw output](../bench/results/campaign-0.3.txt) every run.

## The best peer is not Dask

The old headline was "about twice as fast as Dask with Zarr". MPI over `mmap` had been run once, and is faster than Dask in all six new pairs, so the aim is now judged against it: 1.28 on stand-ins, and 0.91 on nodes of 1 GiB.
`bench.baselines` could not give the second, since its field grows with the memory; `bench.baselines.cases` keeps it at 4 GiB. Four sweeps were used, so that three rounds fitted. That counts against the pool,
whose sweeps shorten by a third or more as the field grows smooth.

Over those rounds the pool took 9.8 to 19.7 s on stand-ins, while `mmap` took 16.4 to 18.4. Its times follow the host's: 3, 13 and 84 s of waiting for a processor gave 9.8, 14.3 and 19.7 s. Why it is the more sensitive was not traced.

## Against 0.2

The second machine's host took 8 to 13% of the processors' time. Runs were longer for it, and the third round of the new code did not fit. The third of the old is shown, but is left out of the ratios, since the host was quieter by then.
The drain's 1.57 is mostly not the drain's: its first 15 sweeps, before any fault, took 1.4 times those of the undisturbed run. But it does add 3.4 s outside the listed sweeps, of which one unlisted sweep is about half.
The rest is 5% of a job of 36 s, so the aim of 1.05 is close at best. Comparing two whole runs cannot resolve that on such a machine.

## Two nodes killed

With `--kill-two`, the new stencil took 33.1 and 31.0 s against 19.6 and 18.8. The runs on either side of them were level, so the host is not a likely cause. At `6755b683`, with four sweeps, the ratio was [0.98](../bench/results/campaign-format-8.txt).
The counters of those runs were not kept. On two busy cores it did not recur, in one run each with six sweeps:

| The stencil | `1b35f8d7` | `abc56c0c` |
|---|--:|--:|
| 256 MiB, side by side, s | 24.1 | 20.2 |
| 1 GiB, s | 34.5 | 29.2 |
| … MB repaired | 1,407 | 2,144 |
| … MB sent in trials of slow peers | | 339 |
| … growth of the flash in use, MB | 1,252 | 2,924 |

So it is probably no fixed wait. The new code repairs more and holds more flash, and the idle machine's disk [stalls past 12 GiB](holder-limits.md#the-disk). That is a guess, and the first thing to test.

## Not measured

- A third run of each of a job's faults, and a team through two kills on the final code.
- `4aefe17` on nodes of 1 GiB: it failed each time, and only the last lines of its error were kept, which did not say why.
- Against 0.2: large nodes, and two nodes killed, with compression off. Dask without a codec.
- Repair and slow nodes on an idle machine. They ran three times on two busy cores instead, with smaller slabs and slower links. There the processor sets a sweep's time, which may hide a mild fault.
