# Several drives in a node

**Problem.** `dir` named one directory, and real nodes have several NVMe drives. RAID 0 under the node makes one drive's death the loss of all its shards, and RAID with
parity protects a second time what the pool protects already.

| Option | Why, or why not |
|---|---|
| A node for each drive | Needs no code. But the nodes would split one machine's memory, and a program attaches to only one. |
| One store for each drive, behind a front | A key that is put again may land on another drive. The front would need the store's whole logic for second copies again. |
| Drives behind the `Disk` trait, with each slab's file on one of them | The store fills its lowest slab first, so all writes would go to one drive at a time, and through one queue. |
| Stripe each shard over the drives | One drive's loss would damage every shard, and each put would sync them all. |
| **One store and one index, whose slabs each name a drive** | Chosen. Each drive has its own queues and background tasks, so one that hangs holds up no other. |

Nothing on flash says which drive a slab is on, so the format is unchanged, and drives can be added, dropped and reordered. A shard that is missing at a start is found by the audit that every join makes.

## A failed drive is a set of lost slabs

The store already knew how to treat a slab whose file was deleted: write nothing there, report its shards, and copy out what can be read. A failed drive does that to all its slabs.
Judging shards one by one, as a single drive does, would leave most of a dead drive counting as copies until the scrub reached them, which takes days.

One error is not a failure. It makes the drive the last choice for puts, and starts probes, each a write, a sync and a read. The drive fails when they have failed for the 3 s that a shard's errors get too.
A probe that hangs for a minute fails it too, or its shards would count as copies for ever. A full drive passes. The last drive never fails as a whole, so a node with one drive behaves as before.

Tables on a failed drive are not read again until it passes a probe. A drive that reads but cannot sync would otherwise have its emptied slabs adopted, copied out and lost again without end.

## Which drive takes a shard

By fill alone, a drive that was just added would take every put until it had caught up, and the node would write at one drive's rate. So the drive with the fewest puts under way goes first, and fill breaks ties.

## Not done

- **No machine with several drives was at hand.** That the rate adds up is shown only on simulated disks, in `crates/saltpan-flash/tests/store/drives.rs`.
- A slow drive makes its whole node count as slow. That is safe, but wastes the other drives.
- The directory learns a node's capacity only when it joins. After a failure, writers go by the fill that each acknowledgement reports.
- The replica of the directory is on the first drive only.
