# When a file or a store is the only copy

An independent tester (a model) found seven faults, ARK1 to ARK7, in what [archiving](archiving.md) and [external-extents](external-extents.md) had built.
In six of them the pool treated something outside it as if another copy existed. The options were rejected on paper, and nothing here was timed.

## ARK6 and ARK7: a success, although bytes still rested on the old files

A tile that is written meanwhile keeps its whole chunk from being swapped. That was thought to cost only flash, but the rest of the chunk may lie in a user's file or an older store, which the user then retires.
The figure that was printed counted bytes in any store.

| Option | Against |
|---|---|
| Swap the untouched rest of a tiled chunk | It is the better end, but changes the directory's remap, and another archiving or an append in place can still leave bytes elsewhere. |
| Copy the rest to flash | One thin tile through all steps would bring the whole array in, by a command that is meant to free flash. |
| **Count at the end, and fail if any external byte is outside the new store** | An array that is written in tiles all the time must be archived twice, or in a pause. |

The count is ARK4's, and is also the figure that is printed. No command lists what rests on each archive yet.

## ARK5: writing under an empty mount point

The read-back by another node was meant to catch this, but stand-ins on one machine share the mount point, and a file server that is down is missing on every machine.

| Option | Against |
|---|---|
| The operator makes `.saltpan-POOL`, and no node ever does | It leaves no remainder, but refuses everyone's first `archive`. |
| Compare with the inode in the tables of older stores | It reads tables until one names the archive, knows nothing before the first store, and refuses an archive that has been moved. |
| A record in the directory | A new command and stored field, and it too knows nothing before the first store. |
| **Each node notes the folder's inode on its own disk** | A node that has only ever seen the mount point believes in it. |

The private folder is made only in the noted folder. A folder that has it already is the archive, and becomes the noted one, so a move needs no step.
The check is made for each file, on the descriptor that is written through, so an unmount in the middle of a command is caught too.
The remainder: to a node that first starts with the archive unmounted, the mount point is an empty folder that the configuration names, just as a new archive is.

## ARK1: a lost table made an intact store unreadable, and `rm` then deleted it

To keep such a store for ever needs a mark that outlives the array, and leaves the data to be fetched by hand. But the store had each table already, for the swap.
Only its checksum was missing, since that lived in the writer's memory. It is now in the file's name, `tables/PART/SIZE-SUM`, which a listing gives.
The node that collects stores asks in each round whether the pool has lost bytes. If so it looks up each store's series, places the lost tables again, and publishes a repair's `Relocate`.
An array that is deleted before that round loses its store, as any deleted array does. The runbook says to wait.

## ARK4: `export --overwrite` over the dataset's own source

Only the node has the tables, and a Zarr store may have millions of files. So the call that counts external bytes takes paths, and counts what lies under them.
Paths in no archive cost no table. The export asks before it starts and again before it replaces, about its own arrays and the rest of their top group, since `--variables` leaves out what would be lost too.
Other datasets are not searched: that would read every table in the pool, and to them the export is one more program that changes a file.

## ARK3: `stage` passed a bad file whose chunks were cached

To stage a chunk that a cache has now checks its file: one byte under the fingerprint for a user's file, and the whole chunk for an archived one, whose fingerprint is its checksum.
So a second `stage` of an archived array reads the store again. `stage --keep` looks for bad files with reads, since it must still save what only a cache has.

## ARK2: a static variable on a changed file blocked the remedy

`--overlap last` replaced steps, but compared a depth or a mask with the stored one, which rested on the same changed file.
To let the last file always win would accept another grid in silence. So only a variable that is stale, by ARK3's check, and has never been written to, gives way, with a warning.

## A count of `stage` that was one chunk short

Under load, a test of `stage` with bad files once counted a chunk too few. The likely cause, from reading the code, since it did not show again: one chunk's fault drops the futures of the others.
A dropped load leaves its piece being written, and the retry's insert neither writes it nor waits for it. A `stage` now runs each load in a task of its own, which the retry joins.
