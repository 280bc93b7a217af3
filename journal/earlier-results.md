# Figures that later ones have replaced

They stood in [the results](../docs/results.md), which describes the machines.

## The campaign on a busy host

`saltpan bench campaign --sweeps 6` on one machine, in turn with 0.2 ([raw](../bench/results/campaign-0.3.txt)). Its host took 8 to 13% of the processors' time, and there were only two pairs, so the ratios are rough.

| Seconds | `1b35f8d7` | `bfd071ea` | Ratio of means | Aim | `1b35f8d7` again, as the host grew quiet |
|---|--:|--:|--:|--:|--:|
| Compressed; the bare disk took 9.1, 7.3 | 18.5, 18.6 | 20.8, 16.2 | **1.00** | 0.6 | 14.8 |
| `--set compress=false` | 48.7, 45.1 | 43.0, 42.5 | **0.91** | 0.5 | 41.6 |
| `--kill-two` | 25.1, 24.3 | 39.6, 36.9 | **1.55** | | 18.2 |
| `--sweeps 4 --memory 1GiB --field 4GiB` | 8.4, 8.0 | 8.8, 8.0 | 1.03 | | 6.0 |

The slowdown with two nodes killed is in the stencil, and [its cause is not known](results-0.3.md#two-nodes-killed).

## 1,024 ranks and a million stripes

Measured only before release 0.2, by `saltpan bench scale` on 16 nodes of one machine ([raw](../bench/results/scale-model.txt)). From the barrier to the last end call took 0.37 to 1.33 s, on slabs, on tiles or as a batch.
The directory took 32 to 34 MiB on slabs, and 72 to 87 just after tiles. Another user waited for up to 1.8 s, and for 3.3 s in a run that filled the disk.
The directory alone applied a barrier of 60 TB in 0.08 s and 19 MiB. The ranges join runs with stripes of 3+2 and one of 6+2, whose raw output is lost.

## Single figures

| What | Figure |
|---|---|
| The campaign at the first baseline, `4aefe17`, which cannot compress (`python -m bench.baselines.cases --sweeps 4`) | 44.5, 46.7 and 52.3 s on stand-ins, or 3.27 times `7971626c`. With `--memory-mib 1024` it failed three times; the error was not kept. |
| CPU-s for a GB read cold into a full cache, before [its reuse of huge pages](full-cache-reads.md): noise | 3.16, 3.87, 3.81 at `44c8a06f`, against 3.04, 3.33, 3.94 at `1b35f8d7`: 1.14 |
| … compressed floats | 2.43, 2.85, 2.34, against 1.94, 2.01, 2.31: 1.21 |
| Small operations at `421c046c`, in ms: a read's begin and end from C; from Python | 0.75, 0.60; 1.29, 1.07 |
| … a 4 KiB commit by `a[i] = x`; by a begin and an end from C | 3.6, 3.0; 5.9, 4.0 |
| A job through two nodes killed ÷ undisturbed, at `940a62a6` | 1.20 |
