# Refusals that remain, and leads in the core

Each bug here is open, and has a test that is expected to fail. None loses stored data. The reasons come from reading the code; no cure was built.

| Bug | Why it is open |
|---|---|
| KN24 | An end call has 10 s. Holding begins back cannot help, since a job's ranks all have their transactions open when they reach the barrier. It needs a quicker leader or a longer promise. |
| KN27 | A commit needs every shard on a live holder, and the lost holder's share takes over 10 s to send. To commit without it would break *Saved*, and to wait would break *Bounded*. |
| RCD4 | `is_locked_from` says yes once it has spent 4,096 steps, and runs as the entry is applied. With a larger budget, or a quicker search, an old log would replay a refused truncation as done. It needs the next `Rules`. |
| KN28 | Each run of a strided write is an entry of the map, in each version that is kept. An entry for a range with steps is a new format. |
| SEC38 | `ReleaseShards` names a node, so uncommitted shards go for all its users; one for each user is a new command. Which arrays go first could be changed, but a write's need does not say which array or user it is of. |

[K20](bug-K15-release-for-a-write-that-cannot-fit.md), [K17](bug-K9-slow-disk-given-up-for-good.md) and [CL50](bug-CL43-tiny-views-together.md) are as their entries say.

## Leads that showed no bug

| Lead | Evidence |
|---|---|
| A user near their share stalls for 18 s beside a paused node. | That figure is from before a release took at least half. Now 84 strided writes took 3.2, 2.8 and 6.4 s in all, on arrays of 500, 900 and 1,500 bytes. The longest took 2.4 s, and none failed. |
| A lock wait takes 13 s after the leader's clean stop. | With the holder on the leader, it took 0.2 s for a transaction and 4.2 s for a batch, twice each. The lead's load is not known, and these pools were idle. |
| RCD2 hits a transaction that stages itself. | Its fix covers that: both go through `check_ranges_of_batch`. |
| A kept purge misses an array that was renamed away. | A doubt now keeps the purge as it was planned (`PlannedPurge`). Only a doubt that format 8 stored goes by the name. |
| `outcome` says "committed" for an invented read-only id. | That is the documented answer for every read-only id. Nothing is logged for one, and nothing can depend on it. |

## Leads that are not settled

- `vindex` with 10^10 points had neither ended nor been refused after 20 s.
- `locate` walks an empty range 4 MiB at a time, so its time follows the array's size.
- By reading, a failed drive's shards are copied to the others even beyond `flash`, though never beyond the file system's reserve. That keeps copies which repair would have to make.
- A drive that is mounted anew under a running node, and a node that joins with no usable flash, were not tried.
