# Making the peers as fast as they can be

A ratio against a badly tuned peer is worth nothing. Every time below is for the full 4 GiB field, in
8 cgroups of 256 MiB, on 32 cores of an AMD EPYC with one virtio SSD, Linux 7.3 and ext4. **Other work
kept the load average between 70 and 200**, and each line is one run, so only large gaps mean anything.
All of them gave the reference's answers.

The first guess was that the peers would need more than 256 MiB a node. None did.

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

The kernels are the campaign's C, called on whole chunks without the GIL. Nothing is compressed, empty
chunks are not looked for, and `MALLOC_TRIM_THRESHOLD_` is set as Dask's documents advise.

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

## The limit

The layout is read from the bytes that the load wrote, not from the configuration, so the limit follows
whatever the pool really did. The first version took the nearest layout, and at small size the padding
made 6+2 look like 5+2, which lengthened the limit in the pool's favour. It now rounds down.

The disk is also measured reading and writing at once. If it gains by that, the limit overlaps the two.

## The probes, at full size on the busy machine

One run, in `bench/results/yardsticks-probes-busy.json`: a resident view swept at 0.81 of a plain
array's rate (target 0.9); a sweep after 100,000 overwrites took 1.18 times a fresh one (target 1.25);
and a job on two nodes read 21 MiB from flash in the five sweeps after its first, of 3,840 MiB swept
(target none).
