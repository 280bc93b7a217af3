# Making the peers as fast as they can be

A ratio against a badly tuned peer is worth nothing. Every time below is for the full 4 GiB field, in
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

The disk is also measured reading and writing at once. If it gains by that, the limit overlaps the two.

## The probes, at full size on the busy machine

One run, in `bench/results/yardsticks-probes-busy.json`: a resident view swept at 0.81 of a plain
array's rate (target 0.9); a sweep after 100,000 overwrites took 1.18 times a fresh one (target 1.25);
and a job on two nodes read 21 MiB from flash in the five sweeps after its first, of 3,840 MiB swept
(target none).
