# Many small files, at the rate of one large one

Inside a stand-in's 256 MiB, files of 5 MB imported at 0.3 to 0.45 of one large file's rate. [joining-files.md](joining-files.md) blamed
opening them, and used processes only where each could have 512 MiB. There were three causes.

**The library reads 4 MiB to learn a file's format.** `strace` showed libnetcdf 4.10 reading and copying the first 4 MiB at every open: nearly
all of a small file, and we open each twice. Opening a mapping of the file instead takes 1.1 ms of processor time, not 7 to 10. That is done
for HDF5 files of up to 32 MiB. A file that is truncated during the import now kills a process with SIGBUS, which fails the import.

**Processes need not be large.** Each had been spawned, with its own copy of the libraries. Forked after those are imported, four fit in the
cap, with a peak of 219 MiB that includes the node's cache.

**Then the time was in commits.** We expected processes to be enough, and got 0.5 with four variables. A profile had most of the working
samples in begin and end calls: one pair for each tile, one for each small variable, and one for the task's flag. A task is now one
transaction, into which tiles are streamed, and its flag is committed with its data.

| 200 files; rate ÷ one file's | 1 variable | 4 variables | Machine |
|---|--:|--:|---|
| Before | 0.38 to 0.45 | 0.29 | quiet |
| Mapped files and forked processes, a transaction for each tile | 0.71, 1.23 | 0.48, 0.51 | busy |
| **And a transaction for each task** | 0.96 to 1.01 | 0.80 to 0.90 | quiet |

One large file is imported as before, in 2.8 to 3.1 s for 1 GB. [Raw figures](../bench/results/transfer.txt).

For a while compressed files seemed stuck at 0.3 to 0.45. The benchmark's pattern also matched the last case's files, so it imported 200 and
counted 50. It now checks the length.

## Zarr

An export kept netCDF's chunks, and an unlimited dimension has one step in each. So 30 MiB became 6,020 files, in 18 s. Chunks that came from
netCDF are now joined, whole, up to 2 MiB: 24 files, in 0.9 to 1.9 s on the same busy machine. A store that came from Zarr keeps its own.
