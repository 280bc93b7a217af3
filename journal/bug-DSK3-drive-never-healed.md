# DSK3: a drive's passing errors left data lost until a restart

**Found by** an independent tester (a model).

**How it shows.** Five seconds of read errors on the second drives of three nodes, at 78% full. The drives work again and every shard is whole, and the pool stays `data lost`.

**Cause.** A failed drive's slabs were lost for good, so each shard had to be copied, and a slab keeps its blocks until it is empty. The copies filled both drives.

**Fix.** When the drive works again, each slab whose file is still the same has its table written and synced, and is used as before. Its shards count once they have been read whole. The table goes first because slots were freed meanwhile with no flush.

**Cost.** One flush for each slab. A file that was replaced, or missed while its drive was unmounted, is still copied.

**Test.** In the flash crate, `drives::dsk3_*`.
