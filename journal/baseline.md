# The baseline: 4aefe17

`4aefe17` is the first commit that ran the whole campaign with the right answers. Later versions are
measured against it, in turn and on one machine: see the `baseline` row in
[docs/benchmarks.md](../bench/README.md). `saltpan bench campaign` keeps its command line from here on.

One run of `saltpan bench campaign`, on 32 cores of an AMD EPYC with one virtio SSD, Linux 7.3 and ext4.
**Other builds and tests kept the machine's load average between 70 and 175**, so the times are far
from its best, and are not to be compared with those of a quiet run. The bytes do not depend on load.
The report is `bench/results/baseline-campaign.json`.

| | Stencil | Analyses |
|---|--:|--:|
| Time: **416 s** in all | 330.5 s | 85.6 s |
| One sweep | 6.5 to 25.2 s | 2.0 to 3.8 s, and 8.8 s for the first |
| Found in the node's own memory | 10.3 GiB | 33.6 GiB |
| Read from flash | 113 GiB | 92.4 GiB |
| The least, if all 2 GiB of memory were cache | 60 GiB | 60 GiB |
| Written to flash | 161 GiB | 0.1 GiB |
| Sent between nodes | 237 GiB | 80.3 GiB |

The density scan took 8.1 s and the sections 8.6 s, beside k-means. The barrier wait was 0.96 s at the
median and 2.8 s at worst, and at most 0.146 of its sweep. Meeting through the pool then took 31 ms at
the median. Of 204,177 prefetched blocks, 2 went unused. Memory peaked at 230 MiB of 256 MiB, and
nothing was killed. The pool took 17 GB of disk, in Reed-Solomon 6+2.

Later, on an idle machine, it took **259, 307 and 326 s**, in turn with 48, 64 and 49 s for 8b08241
(`bench/results/baseline-alternately.txt`); and 269, 258 and 265 s in turn with 48, 49 and 48 s for the release
(`release-alternately.txt`). [bottlenecks.md](bottlenecks.md) tells what lies between.

## What it shows

- **The stencil hardly uses the cache.** 9% of its reads came from memory, where k-means got 27% from
  the same memory.
- **Coding costs locality.** 88% of the bytes that were read from flash came from another node.
- **A section is dear.** In a run of 3 sweeps the analyses read 14.7 GiB from flash to deliver 10.8 GiB.
  The sections ask for 1 KiB in every 32 KiB, and flash is checked in blocks of 16 KiB.
