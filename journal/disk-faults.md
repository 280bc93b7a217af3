# Files that vanish, and read errors that pass

Trials of 0.1 lost data in two ways that no fault test had tried. Shard files that were deleted under a running node
went on taking acknowledged writes. And one read that met an EIO on three nodes destroyed intact data, because a failed
read dropped the shard. `tests/faults/test_disk_faults.py` reproduces both against 0.1.

## Noticing that a file is gone

| Option | Why, or why not |
|---|---|
| A periodic look at the folder, as 0.1 had for the folder itself | It leaves a window in which writes are acknowledged. |
| `st_nlink` of the open file | It misses a rename, and a deletion when a backup has a hard link. |
| inotify | It is asynchronous, so the window stays; and a user has 128 instances, fewer than a machine has stand-ins. |
| **`stat` of the full path, before and after every write and sync** | Chosen. Two system calls beside a transfer to flash. |

The look *after* a sync is what makes an acknowledgement true. The look *before* a write catches truncation, which a write
past the end would otherwise hide. The check is in the disk layer (`flash/direct/guard.rs`), so shards, the Raft log with its
hard state and snapshots, and the commit watermark all have it. Each owner also looks twice a second, for an idle node.

A copy made *into* the file, as by `cp`, keeps its inode and may keep its size. It shows as a modification time that moves
while none of our own writes is under way. That is only a hint, since `touch` does the same, and people touch whole file
systems to dodge a purge. So it loses nothing by itself: the slab's shards are all checked, and the log is written anew from
memory. A foreign write that falls wholly within one of our own is missed, and is left to the scrub, like rot.

Stopping the node would have been the simplest answer, and the worst: its descriptors are then the only way to the data.
Instead, a lost slab's shards are reported missing, and are also copied from the open file into new slabs, and a voter puts its
log back. Deleting every file on every running node therefore loses nothing.

## Quarantine

A read is tried three times. A shard that still fails is read again in the background, less often as the failure ages. It stops
counting as a copy at once if its checksum is wrong, and after 3 s of I/O errors. Without that grace, a hiccup on three nodes would
make the directory call the bytes lost, and a reader with an open view would be killed for it.

The store now deletes only what the directory tells it to. That was not enough, and the search for the class found four more:

- **The directory called an unlisted shard garbage as soon as its extent could be read.** With three shards back from
  quarantine, the first made the extent readable and the other two were deleted, leaving no spare. A shard is now kept while its
  position has no holder in service.
- **Start-up took an unreadable table for an empty one**, and gave the shards' pages back to the file system 3 s later. Such a slab
  is now left alone and tried again. Only after ten minutes are up to eight bad pages given up, so that the rest can return.
- **A frame of the Raft log that was misread once passed for a torn write**, and the log was rewritten without it. Every part is
  now read until it comes out the same twice.
- Checksums that were misread were cached, and condemned good blocks later.

Backing off alone was a mistake, which the simulation found (seeds 1000206, and 1001170 on one node): bytes stayed lost for seconds
after the errors had passed. One failure is now tried in every round whatever its age, and a success has all the others tried at once.

Quarantine is not written down. After a restart a bad shard is merely unlisted, and the directory's verdict deals with it.
If nothing has replaced it yet, it is taken back, so each shard that is taken back is read again at once. Without that, it counted as a
good copy until the next scrub (simulation seed 610460).

## A slow disk

In 0.1 every stripe on eight nodes included the slow one, and only small shards were ever moved for lagging. Timing holders from the
writer's side cannot tell a slow disk from a queue at a barrier, and each of 512 nodes would have to learn it for itself. Ending the node's
lease would turn slowness into a loss. So each store times its own calls, from the moment that they leave its queue, and sends the figure with its
heartbeat. The leader names the nodes that are over 100 ms and eight times the median. Stand-ins that share one overloaded disk are thus left alone.

A healthy disk under load has a tail of hundreds of milliseconds. So the figure is the *quickest* of the last eight calls, unless one
has stalled for 700 ms, finished or not. Writers and readers treat a named node as a last resort, and give up calls to it that are under way.
It then gets no work, so it probes itself to see its recovery.

`python bench/slow_disk.py striped`, with one of eight disks at 1.5 s an operation, gave 28 rounds a second before and 28 after. In the first
three seconds it gave 13, and the worst write took 1.2 s. The other layouts behaved alike (`bench/results/disk-queues.txt`; a busy machine, one run each).
A temporary that spills on the slow node itself still waits for that disk, and a pool of three has nowhere else to go.

## A fault test that did nothing

The history checker's `full-disk` and `failing-disk` faults replaced `pwrite64` and `fdatasync` in the C library. The node makes
those calls directly, so neither fault had ever reached a shard or the log. `tests/history/spoiler.c` now traps the system calls
with seccomp, and the regression tests fail unless the errors arrive.

## A copy that races with the rewrite

At a load of 200, the test that overwrites all of a running node's files failed once. The node saw the first log file change, and wrote the log anew into the second.
The test overwrote that one in the same few milliseconds, when a new modification time passes for the node's own. The copy was found damaged at the next start; with two more disks wiped, the pool rightly waited.
The log is now written anew twice, a second apart. That narrows the race and does not close it: only reading the files back would. The cause is from the logs, and the race was not reproduced.
