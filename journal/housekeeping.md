# Housekeeping: dates, shortening, restoring, and dead imports

A trial as a new operator found no way to see what was large or old, to take back a bad append, or to return to a snapshot. A killed
import kept its flash, unseen, until the same user imported again.

## Dates

The directory has no clock, since every voter must compute the same state.

| Option | Why not |
|---|---|
| Each commit carries its node's date | One wrong clock among 512 gives wrong dates, and every record grows. |
| Put the date in the existing tick, once a minute | A file written just now would be a minute old, or a week after a restart. |
| **The leader logs `SetDate` ahead of a batch of entries, if the second has changed** | Chosen. An idle pool logs nothing, and a busy one an entry a second. |

No promise depends on the date. The simulation has none.

## Restoring from a snapshot

| Option | Why not |
|---|---|
| Copy the data in a transaction | 60 TB take hours, and flash for a third version. |
| Put the old pieces back into the same array | A large map needs many entries, so it would need a batch's machinery to stay hidden, and a deleted array would need a second path. |
| **Reflink into a new hidden array, and rename** | Chosen. Deleted arrays, restoring under another name and atomicity all come from the staging that imports use. |

Series were already reference counted by the byte, because a batch's pieces pass from one map to another. One `Reflink` is bounded like a
commit. If it is too large the client cuts the range in 16, twice, and then copies what is left, so a restore is never refused. At most 16
arrays share a series, since repair and health walk that list; further ones get copies. The price is that a restored array is a new one,
which programs must open again. A shared series' own record is charged to the first array that maps it, and to nobody once that is gone.

## Shortening

`Truncate` writes a hole over the tail and starts an epoch with fewer rows, for many arrays in one entry. Without the hole, the old rows
would return as the unwritten rows of a later append. It is turned down while the tail is locked: the holder could otherwise commit into
rows that someone else had appended since.

## Dead imports

The builder's lock already said whether it was alive, but only Python looked, at the next import. Now the leader looks every 2 s, and logs
`DeleteAbandoned`, which checks again. An import that can be resumed is kept for a day after its last write. The client still clears its
own user's leftovers first, because a retry on a full pool cannot wait.

While doing this we found that a rewrite (an append along another axis) could lose rows that were appended between its last check and its
rename. `Rename` can now be made conditional on the replaced arrays being unwritten since a version.

## Backups

We meant to describe `export` in the runbook. But Zarr's JSON turns a float32 `scale_factor` into a double, which changes the decoded values,
a missing chunk reads as fill, and neither format has owners or modes, so a private array would come back public. `saltpan backup` writes
plain `.npy` files and a manifest with checksums instead. It is not incremental.
