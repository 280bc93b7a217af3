# Making the peers as fast as they can be

A ratio against a badly tuned peer is worth nothing. The [last section](#again-for-02-on-a-quiet-machine) has the present figures. Every time before it is for the full 4 GiB field, in
8 cgroups of 256 MiB, on 32 cores of an AMD EPYC with one virtio SSD, Linux 7.3 and ext4. **Other work
kept the load average between 70 and 200**, and each line is one run, so only large gaps mean anything.
All of them gave the reference's answers.

The first guess was that the peers would need more than 256 MiB a node. None did, once its chunks were small enough.

## MPI over `mmap`

| Advice | Stencil sweeps, s | Last k-means sweep, s |
|---|---|--:|
| None | 4.8, 7.3 | 1.6 |
| `MADV_HUGEPAGE` | 3.6, 4.2, 4.3 | 1.0 |
| **`MADV_HUGEPAGE` and `MADV_SEQUENTIAL`**, three runs | 3.1, 4.0, 3.9; 3.7, 4.8, 4.5; 3.2, 3.3, 3.5 | 1.1; 1.5; 0.7 |
| Both, and each rank zeroes its slab of the output first | 3.1, 25.5 | 1.1 |
| Both, and one rank zeroes the whole output first, two runs | 3.6, 8.8, 5.8; 3.1, 4.6, 4.5 | 1.2; 1.2 |
| Zeroing by slab with `MADV_SEQUENTIAL` alone | 13.6, 13.2 | 3.1 |

A store to a mapped page first reads the old page from the disk, so zeroing the output with
`fallocate` looked certain to win. It gained nothing, and was removed; it is in `286daf2`.

## Dask with Zarr

The kernels are the campaign's C, called on whole chunks without the GIL. In the first table nothing is
compressed. Empty chunks are not looked for, and `MALLOC_TRIM_THRESHOLD_` is set as Dask's documents advise.

| Stencil | Chunk | Output | Sweeps, s |
|---|--:|---|---|
| `map_overlap`'s halos (`b036a07`), two runs | 8 MiB | made anew | 12.0, 26.9; 9.7, 11.6 |
| Each task reads its halo from the store | 8 MiB | made anew | 7.1, 14.2 |
| The same, from chunks of 2 MiB so as to read less | 8 MiB a task | made anew | 8.7, 73.1 |
| `map_overlap`'s halos | 8 MiB | written over | 6.6, 6.8, 11.4 |
| `map_overlap`'s halos | 16 MiB | written over | 4.4, 5.5, 7.8 |
| Each task reads its halo | 8 MiB | written over | 5.5, 4.3, 5.2 |
| **Each task reads its halo** | **16 MiB** | **written over** | 4.5, 4.2, 4.9 |

The first version was more than twice as slow as the last. Making the output anew, as
`to_zarr(overwrite=True)` does, has the client delete every chunk before any worker starts. Chunks
above 16 MiB were not tried. With Icechunk under the same tasks, the sweeps took 5.1, 6.5 and 5.6 s.
The chosen variants' last runs are in `bench/results/peers-3-sweeps.json`.

### Its best codec

Once the pool compressed, Zarr had to be offered the same. Blosc with byte shuffle stored the
temperature in 1/1.34 of its size.

| Codec | Halos | Memory a node, and chunk | Stencil sweeps, s | Analyses, s |
|---|---|---|---|--:|
| None | from the store | 256 MiB, 16 MiB | 7.0, 9.7, 9.5 | 11.1 |
| LZ4 | from the store | 256 MiB, 16 MiB | out of memory | |
| LZ4 | from the store | 256 MiB, 8 MiB | 8.4, 8.4, 9.7 | 15.2 |
| LZ4 | `map_overlap`'s | 256 MiB, 8 MiB | 11.9, 10.0, 10.0 | 14.4 |
| LZ4 | from the store | 384 MiB, 24 MiB | 6.4, 5.9, 6.0 | 8.3 |
| LZ4 | `map_overlap`'s | 384 MiB, 24 MiB | 4.9, 5.3, 5.9 | 6.9 |
| Zstandard, level 1 | `map_overlap`'s | 384 MiB, 24 MiB | 6.7, 12.1, 10.2 | 7.5 |

The first line is the variant that took 4.5 s a sweep earlier, so the noise is as large as any gap here.
Instead of choosing, the `dask` row runs the first and the third, and counts the faster.

## The limit

The layout was first told from the bytes that the load wrote. At small size the padding made 6+2 look
like 5+2, which lengthened the limit in the pool's favour, and compression ended the idea. It now comes
from `data_shards`. The least traffic is divided by the compression that the run achieved, so a pool
gets no closer to its limit by compressing.

The stencil's limit takes the disk's rate for the stencil's own mix of reads and synced writes, made at the same time.

## The probes, at full size on the busy machine

One run, in `bench/results/yardsticks-probes-busy.json`: a resident view swept at 0.81 of a plain
array's rate (target 0.9); a sweep after 100,000 overwrites took 1.18 times a fresh one (target 1.25);
and a job on two nodes read 21 MiB from flash in the five sweeps after its first, of 3,840 MiB swept
(target none).

## Again for 0.2, on a quiet machine

93b4c3e, on an idle virtual machine with 32 cores of an AMD EPYC ([raw](../bench/results/one-machine-0.2.txt)). Everything ran in turn, and every answer was right. **The runs have four sweeps, not 30**, so that
they fitted in half an hour. The field then compresses 1.9 times instead of 2.6, and starting a job weighs more, so these ratios cannot be set beside [those of 0.1](results-0.1.md).

### Tuning Dask again

| Codec of Blosc | Threads in a worker | Chunk, MiB | Two sweeps and the analyses, s; one run |
|---|--:|--:|--:|
| **None** | 2 | 16 | 13.9 |
| None | 4 | 8 | 15.1 |
| LZ4, byte shuffle: the choice until now | 2 | 8 | 13.8 |
| … at level 1 | 2 | 16 | 13.7 |
| LZ4, bit shuffle | 2 | 8 | 15.3 |
| **LZ4, bit shuffle** | 2 | 16 | 12.9 |

The old tuning was within 7% of the best. Chunks of 16 MiB with a codec, which once ran out of memory, finished five times in five. On a busy machine, sharding (to read less of a halo's chunk) and more
threads with a codec were slower. Zstandard was not run again: on a sample it stored only 1% less than LZ4, and took twice as long.

### The campaign

| Seconds | Compressed | ÷ ours | Compression off | ÷ ours |
|---|---|---|---|---|
| saltpan | 12.2, 13.8, 11.1 | | 32.2, 34.5, 31.0 | |
| Release 0.1 | 11.6, 12.9, 11.1 | 0.95, 0.93, 1.00 | 28.2, 28.3, 31.9 | 0.87, 0.82, 1.03 |
| The [baseline](baseline.md), which cannot compress | 39.2, 36.0, 39.5 | 3.2, 2.6, 3.6 | The same runs | 1.22, 1.04, 1.28 |
| Dask + Zarr | 26.2, 25.3, 24.4 | 2.15, 1.83, 2.20 | 31.0, 29.7, 31.1 | 0.96, 0.86, 1.00 |
| MPI over `mmap`, which cannot either; one run | 17.5 | 1.44 | The same run | 0.54 |
| saltpan, `layout = "striped"` | 12.1 | 0.99 | 27.6, 33.3, 29.9 | 0.86, 0.97, 0.97 |
| … `"local"` | 22.4 | 2.0 | 47.6 | 1.48 |
| … two nodes killed, with restart and repair | 18.2 | 1.49 | 44.9, 49.7, 35.6 | 1.39, 1.44, 1.15 |
| The hardware's limit | 3.3, 3.4 | 0.27, 0.24 | 9.5, 9.5 | 0.29, 0.28 |

The whole campaign of 30 sweeps, compressed, took 52.6 s in one run. That is 2.8 times its limit, by the disk's rates in the rounds before.

**On one machine, the lead over the peers is our compression.** Without it Dask is as fast, and `mmap` nearly twice as fast. They write one copy to the disk that all share, where we write 1.34 and survive two losses.

**It is slower than 0.1, which misses the aim**: by 1.05 times compressed and 1.14 without, as ratios of medians. The second is not sure. `auto` cached nothing here, and wrote the same 1.34 bytes of flash for each as `striped`, so those six
runs are of one layout, and they range from 27.6 to 34.5 s. What is sure is that the compressed stencil reads 14% more from flash than 0.1's, 6.1 GiB against 5.4 in every run; over 30 sweeps it read 27.2 GiB, where
[0.1 read 21.7](../bench/results/release-alternately.txt) on another such machine. So the cache serves less of the field. That began with [the new read path](read-path.md), which suspects the outbox's share of memory; it has not been tested.

**Two nodes killed** miss the aim of 1.2, in runs this short. Part of a sweep is lost, six nodes have a quarter less memory, and repair shares the disk: the stencil read about twice as much from flash. The last two costs were not told apart, and 30 sweeps were not run.

### The limit, with the job's own mix

| The disk, GB/s, twice | 8 threads of 4 MiB | 32 of 4 MiB | 32 of 1 MiB | What the stencil got, in three runs |
|---|---|---|---|---|
| 4% reads, as when compressed | 4.15, 4.30 | 4.43, 4.09 | 1.75, 1.93 | 2.28, 1.95, 2.41 |
| 27% reads, as with compression off | 3.79, 3.73 | 4.26, 4.23 | 1.87, 1.73 | 1.39, 1.35, 1.49 |

We expected the mix to bring the limit up to the campaign's time. It did not: this disk gives a mix nearly what it gives reads or writes alone, and **the campaign takes 3.4 to 4.1 times its limit**, where the aim was 1.25.
Two factors make the stencil's 2.9 to 3.7. It moves more than the least, since the limit counts all memory as cache: 1.5 times compressed, and 1.2 without. And it gets half of the disk's best rate, or a third.

The second may not be the pool's to win. The best rate is of an idle machine and buffers in huge pages. The probe's buffers of 1 MiB are too small for those, and get about what the stencil does; and beside busy cores
[this kind of disk slows](bottlenecks.md#the-wrong-guess-queues) to 2.5 GB/s or less. So the disk may well be the bottleneck, but "the campaign is at the hardware's limit" is more than we have shown.
