# Fewer bytes: a fitted filter, in floating point

**Problem.** The campaign's stencil waits for its disk, which moved 81 GB. [An earlier study](rice-coding.md) found that fitted filters save 1 to 1.6 bits of each value, where
the spectrum of diffused noise promises 5, and that on real fields they save little or lose. It did not find out why.

## Why they had failed

They predicted the *bits* of the floats, as the codec's differences do. At each power of two the scale of those bits doubles, so a filter sees a kink. A filter with many weights
spreads that over as many residues, and one large residue widens its whole group. Bits for each value with the Rice code, from NumPy, for one filter with 19 weights:

| | Differences | Fitted to the bits | Fitted to the values |
|---|--:|--:|--:|
| Campaign T, sweeps 6; 15; 30 | 16.9; 13.8; 11.4 | 16.6; 13.3; 11.6 | 15.5; 11.1; 8.1 |
| Campaign S, the same | 11.0; 7.8; 5.4 | 10.9; 7.2; 5.7 | 9.7; 5.9; 4.3 |

So the prediction is now made in floating point, and only the residue is a difference of bits. It uses nothing but the frame itself: no other version, and no third axis.

## How many weights

One filter across rows and then one along them does as well as a full rectangle of weights, with 8 multiplications instead of 24. Land is left out. Bits for each value, from NumPy:

| Weights along, across | Before | 2, 1 | 3, 2 | 4, 3 | **4, 4** | 6, 5 |
|---|--:|--:|--:|--:|--:|--:|
| Campaign T, sweep 15 | 13.7 | 13.0 | 11.6 | 10.9 | 10.5 | 10.0 |
| Campaign S, sweep 15 | 7.8 | 7.3 | 6.0 | 5.9 | 5.9 | 5.9 |
| A wave equation's field | 28.2 | 19.2 | 16.5 | 16.1 | 15.8 | 15.5 |
| Stirred tracer | 15.2 | 14.6 | 13.8 | 13.4 | 13.2 | 13.0 |
| NEMO's surface temperature | 11.7 | 11.0 | 11.0 | 11.0 | 11.0 | 11.0 |
| Levitus T | 10.1 | 9.9 | 9.9 | 9.9 | 9.9 | 9.9 |

The last two columns also gave the first rows filters of lower order. That saved 0.03 bits, and was not built. **Real archives need only three weights; the other five serve fields that a simulation
resolves well,** and the campaign's is one. They cost five multiplications, in a loop that is bound by its loads and stores.

## Measured

`cargo run --release -p saltpan-codec --example codec_speed FILE ROW_BYTES`. The real fields are from the packages `iris-sample-data` and `ferret-datasets`. The tracer and the wave are small simulations in NumPy.

| Ratio | Differences | With filters |
|---|--:|--:|
| Campaign T, sweeps 1, 3, 6, 10, 15, 22, 30 | 1.54, 1.74, 1.90, 2.11, 2.33, 2.57, 2.81 | 1.54, 1.74, 2.07, 2.49, 3.03, 3.73, 4.15 |
| Campaign S, sweeps 3, 6, 10, 15, 30 | 2.54, 2.90, 3.47, 4.12, 5.96 | 2.63, 3.31, 4.43, 5.38, 7.19 |
| Wave; stirred tracer | 1.24; 2.10 | 1.96; 2.40 |
| With land: NEMO | 2.65 | 2.82 |
| With land: ORCA2; OSTIA | 1.92; 2.86 | The same. At the first threshold, 2.00; 2.95 |
| The Unified Model's potential temperature | 3.08 | 3.26 |
| Levitus T and S, the ocean atlas, COADS, navy winds, four more fields of the Unified Model | | The same: no filter is chosen, or it gains nothing |

So **the campaign gains far more than real archives do**: two gain 6%, two would gain 3 or 4%, and the rest nothing. Observed and interpolated fields are rough at the scale of their grid.

The trial on NEMO showed an older fault. A frame with a few islands had no fill value among its 64 samples, so it got a recipe without a mask, and was so large that no later frame asked for another.
More samples, taken only when the first are not convincing, took that file from **1.95 to 2.65**, before any filter.

## Making it fast

Encoding has no chain of dependence. In decoding each value needs those to its left and above it, and one such step takes 15 cycles. The options:

| Lanes of a vector | Verdict |
|---|---|
| Eight distant parts of the frame | Each part's first five rows are badly predicted, and a part has eight. |
| Eight strips of columns | Each strip's first columns are, which costs about 0.2 bits, and more for short rows. |
| Two stages of whole numbers, one for each axis | No wavefront is needed, but the second stage has the kinks again. |
| **Eight rows, each a column behind the one above, and all such bands at once** | Built. It loses no bits, and costs two transpositions. |

The first two and the third were only reckoned. GB/s of one core for campaign T at sweep 15, to encode and decode, on a crowded machine (each frame's quickest round):

| | AVX2 | AVX-512 |
|---|--:|--:|
| Differences, before | 5.1 and 4.7 | 6.4 and 6.7 |
| … with shuffles of sixteen quotients, not eight | 5.5 and 5.4 | 8.5 and 8.8 |
| A filter, first attempt | 3.3 and 2.7 | 3.3 and 2.2 |
| **A filter** | **4.5 and 4.7** | **5.9 and 5.3** |

The first row's last figures are low only by the machine's noise: that code did not change. The first attempt relied on the compiler to unroll loops and inline closures, and it did neither.
**With AVX-512 a filtered frame decodes 40% more slowly than before,** since the filter uses only AVX2. Other processors decode it in order, and never choose it.

A fit takes about 0.3 ms. The first comes after 1 MiB of a range, so small commits make none, and later ones at most every 64 MiB.

**Exactness.** IEEE 754 fixes each result but a NaN's, so a frame in which any prediction is a NaN is not filtered. Nor is a subnormal field, on which some processors are very slow.
Programs run the encoder too, to foresee a write's size, and their threads may trap or round otherwise. So the codec sets the default mode, and puts theirs back.
The vector code is tested against the code in order, and a stored frame must go on decoding.

## In the campaign

All 30 sweeps on a quiet virtual machine with 32 cores and no AVX-512, in turn. Every answer was right, and the host took 1 CPU-s from each run. All three also cleared
slots past the cache (below), and had the first thresholds (further below), so the code that was kept may be 2 to 3% slower. **They were not run in turn with `668aae01`**, which took 46 to 55 s on other such machines.

| | Campaign, s | Stencil; analyses | Mean of each five sweeps | GB written; read | CPU-s |
|---|--:|--:|---|--:|--:|
| Filters | **39.5** | 32.0; 7.3 | 2.19 1.22 0.82 0.74 0.70 0.72 | 51.4; 11.7 | 847 |
| Differences | 47.5 | 40.1; 7.2 | 2.44 1.73 1.12 1.08 0.87 0.77 | 62.5; 20.6 | 844 |
| Filters | **36.9** | 29.4; 7.3 | 1.56 1.28 0.94 0.74 0.69 0.68 | 51.4; 11.9 | 854 |

So filters by themselves give about **0.80**, all of it in the stencil and for no more processor time. The reads fall by more than the writes, since the cache holds a larger share.
An earlier set on a machine whose host took 109 to 2,533 CPU-s from each run gave 44 to 122 s, in the order of that theft, and showed only the bytes. Its first run read 9.3 GB against 17.3.

**The aim of 0.65 is missed.** The first ten sweeps take 14 to 17 s, and hardly shrink: they are mostly noise, and [wait for the disk](disk-stalls.md). At the 246 and 417 µs for each MB that it takes to write and to read when it does
not stall, the stencil's bytes alone need 17 s. The late sweeps and k-means use 20 virtual cores of 32, and by the count of passes come close to the machine's 78 GB/s of memory traffic.

### Stores past the cache: not kept

That count suggested two cures. They changed from sweep to sweep in one campaign of 54. Means of six late sweeps, and medians of k-means in each of its turns:

| | Stencil, s | K-means, s |
|---|--:|--:|
| Neither | 0.73 | 0.247, 0.257, 0.232 |
| Decoding into one frame, which is then copied past the cache | 0.69 | 0.248, 0.234 |
| Clearing write slots past the cache | 0.66 | 0.266, 0.232 |
| Both | 0.65 | 0.232, 0.242 |
| … and staging through the cache | 0.68 | 0.233, 0.250 |
| Both, with windows of 4 MiB | 0.63 | 0.231, 0.242 |

Sweeps get quicker as they go, and the first row came first in each round, so its lead over the others is too large by about 0.02. **I had expected 30% for k-means, and it gains nothing,** so memory traffic is not what binds it, and I do not know what does. [A later entry](what-binds-k-means.md) has the answer.
The clearing may be worth 5% of a late sweep, or 2% of the campaign. Its cost to a lone writer is not known. The switches are in [a patch](../bench/results/past-cache-variants.patch).

## What it costs elsewhere

`python bench/node.py --mib 1024 --memory 4GiB --set shard_size=8MiB --phases write,cold,latency --shapes procs --width 12`, twice in turn, on a machine with AVX-512 and a load of 140 to 180. CPU-s for each GB:

| | `668aae01` | With filters, at first |
|---|--:|--:|
| Noise: written; read cold | 2.02, 2.15; 3.24, 3.13 | 1.97, 2.01; 2.24, 2.22 |
| Floats with 12 noisy bits: written; read cold | 1.18, 1.31; 1.61, 1.73 | **1.83, 1.95; 1.95, 1.91** |

**That was a regression.** Those floats had been packed at 16 and 20 GB/s, and a filter took them at 5.6 and 4.1 to save 5%. It had to save a sixty-fourth over a Rice code and three over packing alone.
It must now save a thirty-second and an eighth, and they get no filter. That also gives up 2% of the temperature in the first few sweeps, and the gains on ORCA2 and OSTIA. The pool was not timed again.
The aim of half the processor time is missed in any case. Latencies on that machine are mostly waits for a core: a small commit took 4.6 to 5.5 ms in `668aae01` and 5.5 to 6.8 now, and a cold page of a view 0.7 to 0.9 against 0.9 to 1.1.
The newer runs had the higher load, and a small commit meets no filter, so that needs a quiet machine. A range of over 1 MiB pays 0.3 ms for its fit.
