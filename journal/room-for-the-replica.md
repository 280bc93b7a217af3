# Room for the replica

The directory's log shares the first drive with shards. All voters' logs grow alike, so if one runs out of flash, all probably do.

| Option | Why not, or what it costs |
|---|---|
| Allocate the log's files at their largest | Twice a quarter of the memory, which is 256 GiB on a node of 512 GiB, on every node that might vote. Recovery reads the files whole. |
| Keep that much free, always | A quarter of a 1,000 GiB drive. A stand-in on a laptop with a few GiB free could write nothing. |
| Log each voter's free flash, and refuse growth by it | A new command. One node whose disk someone else has filled would stop the pool's writes, where now it only loses its vote. |
| **Bound the directory by the drives' sizes, and keep that room free** | Chosen. It needs no change of format, since a node already says at its join how large a directory it can keep. |

The room comes out of what `flash` leaves over, so with the default it takes nothing from shards. The bound goes by the drives' sizes. What is kept free goes by what they had for the node
at its start, so that a shared disk is not asked for more than it has.

The factor of two is from the code, and was not measured: each of two files sets aside three snapshots, and text counts three times in the directory's footprint.
