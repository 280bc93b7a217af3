# What fresh testers found before 0.2

The fault checks had passed. Then people who had written none of the code tried it, as hostile users and as scientists, and checked every value.
Thousands of random operations against NumPy found no wrong byte in the pool itself. **All that they found lay at its edges:** in who pays, in
whose permissions are copied, and in Python's conversions.

## First round

| Finding | The rule that was wrong | Now |
|---|---|---|
| Taking the name of a deleted private array made the attacker its owner at the next restore. Another array under a dataset's name opened an import to all. | Permissions were copied from whatever had the name. Anyone can make a name. | A stranger's array may only narrow what the umask gives. A restore keeps present permissions only under the same owner. |
| 432 MiB of flash on each node, charged as 5 KiB: write, zero all but a byte of each MiB, snapshot. | Users pay for mapped bytes, because compaction frees the rest. But it cannot move an old version. | While old versions keep a series, its owner pays for at least half of what it holds. |
| A reader who shared another's series left its cost on the owner for good. | A series' record is charged to one array. | Only an owner shares series. Others get a copy. |
| A range with steps on a vast array stopped three nodes. | The search for tiles to flatten took a step for each 4 MiB, and never yielded. | It is skipped where there are more windows than cuts to save. |
| Sixteen closed connections killed a node for memory, and an unused claim of heap killed another user's program. | See [heap claims](heap-claims.md) and the gateway's tests of users. | Fixed. |
| Masked values were stored as what lay under the mask, and `np.int64(70000)` went into an `int16` as 4464. | `np.asarray` is laxer than assignment. | The `_FillValue`, and an error. |
| An hour that was appended to float32 days since 1850 moved by 112 s, and 20000101 became 20000100. | Any rounding that the stored type implies was allowed. | Whole numbers must be exact, and times within a second, unless an encoding asks for the type. |
| `a == 0` was `False`. | | It raises. |
| A node that paused for 5 s had its readers killed. | Its pins ended with its lease. | [Below](#pins-outlast-a-lease). |
| 1,000 columns over 6,000 short runs took 2.5 s to commit, and stalled that user's other commits. | Each tile looked at every run in its span. | It skips to its next row: 0.2 s. |

### Who pays for dead bytes

We tried three rules on paper before the one above. Charging an old version for every extent that it touches makes a snapshot cost 60 MiB for each small
write under it. Sharing out the dead bytes when an old version is first kept is defeated by doing things in another order, since what is dead changes later.
Compacting old versions is a new mechanism. So the charge is a function of the series' record alone, and is kept up with it. An honest user hardly meets it: just after an
overwrite the old bytes still count as kept, and once they are collected compaction is free to run.

### Pins outlast a lease

A lease ends after 4 s, so that locks are freed within 10. Nothing says that pins must end with it, and a job that reads a field which others overwrite died of one
hiccup. This was the SIGBUS that had been seen once under load and never explained. The leader now keeps a silent node's last pins for a minute, at the pool's cost, unless flash is
tight. It does not keep its *horizon*, which would hold every version of a running job. A node whose port is closed has no readers left, and gets no such grace. A new leader knows nothing of it.

### Not mended

Anyone can take a name, and so hold the lock by which a dataset's appends take turns. Names would need owners for that. A few snapshots and kept views of an array that is written with
steps can fill a stand-in's directory, at two entries for each run. `a[0][1] = 5` changes a copy, as in h5py and Zarr.

## Second round

New testers, at `4c2493f`. The scientist's 4,160 comparisons of transactions with NumPy, through kills, pauses and a drain, again found nothing. But this round
found the worst bugs of the release: one user could change what another read, and an append could lose the writes beside it.

| Finding | The rule that was wrong | Now |
|---|---|---|
| **A user made another's private array read, and then commit, bytes of his choice.** | The node's cache is shared, and a block was named by the XXH3 of its plan, which includes the fill value. A preimage took 15 s of NumPy. | SHA-256, with the lengths of the lists hashed first. |
| **Of the writes beside an append that rewrites a variable, 9 to 16% were acknowledged and lost.** | The old array was renamed, unlocked, and only then deleted. | The rename deletes it, and is refused if its bytes, attributes or permissions have changed since the copy. 0 of 5,386 are lost. |
| A resumed import kept rows of a Zarr store that had been corrected since. | A source was known by its folder's size and date. | By the size, mtime and ctime of every file in it, and the umask. |
| Writes of one new dataset at once were merged, and lost each other's attributes. | The name was checked long before the rename. | They take turns to publish. |
| A variable went into an array that a stranger had made for it. His attributes could also turn another variable into dates. | A dataset is whatever lies under its name. | [Below](#a-dataset-has-no-owner). |
| `purge` missed an array that `mode="w"` had replaced. | It looked for deleted arrays by their last name. | Also by the name that a snapshot has for them. |
| A node was killed for memory that it had freed. | A page that is spliced into a socket lives on, and the kernel charges whoever touched it first. | [Below](#pages-that-outlive-their-file). |
| One `fallocate` made another user's programs die. | A latecomer was sure of only a sixteenth of the memory, less than six small programs need. | An equal share. |
| An array named `.staging` made others delete their own staged work. | It was taken for a lockfile. | It is not. |

The key had been 128 bits wide against chance, and we had never asked who chooses its input. A secret seed would have been quicker, but XXH3 does not claim to be safe with one.
Putting the user into the key would have ended the sharing of hot blocks. The other hashes either guard against accident or name nothing that users share.

### A dataset has no owner

The clean cure is directories with owners, so that a stranger cannot make the name. It would refuse `results/bob` beside `results/alice`, which programs do today, so it is for a release that may break them.
Nor can a reader tell which of two owners is the stranger: ids and dates can be arranged by renaming. So reading such a mix gives a warning that names both, and two arrays for one variable are an error.
A writer does know who it is, and refuses an array whose owner cannot read the rest of the dataset. A stranger's attributes still took effect after the warning, until [trust between owners](bug-SEC6-strangers-arrays.md) decided what a dataset is.

### Pages that outlive their file

Any page that a program can map it can also pin, and making it allocate its own workspace would have left the cache's pages. So the node compares what its cgroup is charged with what it can see: its
cache, the workspaces and the heaps. Past a quarter of its memory, only operators get more slots. It cannot tell who holds the pages, so **that node's other users wait too**, but it goes on holding shards and voting.
Through the workspace the attack stopped at 65 MiB, and through the cache at 207 of 256.

## Third round

New testers again, at `1345a39` and `12154b8`. Neither found a wrong byte in an array. The hostile one turned from the protocol to the kernel.

| Finding | The rule that was wrong | Now |
|---|---|---|
| Four ways to stop a node through a connection: a lingering socket sent as a descriptor, a locked workspace, unread answers and unread descriptors. | Ending a connection was taken to be quick and complete. | [ending-connections](ending-connections.md) |
| Three ways round the check of a stranger's array. | It looked only at the writer's own arrays in the same group. | At the whole dataset. |
| **`export --overwrite` deleted a folder of the user's own files**, and its error advised that flag. | Whatever had the name was replaced. | Only files and Zarr stores are. |
| An append replaced a scalar or curvilinear coordinate, and so relabelled every earlier step, as `to_zarr` does. | Only indexes were compared. | All coordinates are. |
| A new variable was published into a dataset that had been replaced while it was computed. | It was compared once, at the start. | Again under the lock, where it is published. |
| A new group of a private dataset was public. | Permissions came from the group. | From the dataset, if the group is empty. |
| An empty lockfile locked nothing. `truncate --along` cut a group's own time too. | | Both are refused. |

**Not mended.** A user who maps their cache 600,000 times makes each eviction of their blocks take 40 ms on other users' threads, since freeing a page visits every mapping of it. Freeing on a thread of that
user's would only move the harm: the memory stays taken meanwhile, and the node would be killed for it. The cure is to bound each user's part of the cache, and we did not build that.
A killed export leaves its hidden folder. As in xarray, an appended value that equals `_FillValue` reads as missing.

## Fourth round

At `82b66d2`. Again no wrong byte in an array, and again much at the edges. **The rounds have not converged:** the last three found 11, 11 and 15 faults. There was no fifth.

| Finding | The rule that was wrong | Now |
|---|---|---|
| **A delayed append was made twice** when the Dask worker that held its result died. | Dask may run any task again. | A receipt. If an attempt died and the dataset has grown since, it raises, since it cannot know whose rows those are. |
| Joined times were 12 hours off for `hours since 2000-01-02 18`. | cftime ignores what it cannot match. So did our judge, which is netCDF4. | The reference is matched to its end, and spelt out. |
| `export --split --overwrite` deleted a model's `run-00.nc` to `run-23.nc`. | Any series from 0 was an earlier export. | Only files that an export has marked, with an extended attribute. |
| An operator's write gave a private variable to a stranger who had one array in the dataset. | That array spoke for the dataset. | Only if the rest is theirs too. |
| A stranger made `/var/tmp/$USER-pool` first, and was its operator. | Nobody looked at the folder's owner. | `saltpan up` does. |
| A coordinate that came as a data variable replaced the stored one. | It had to be a coordinate of the new dataset. | Of either. |
| A restore left newer variables on the old coordinates. | | It still does, since they may be all that there is of them, and names them. |
| Reading holes of one's cache blinded the memory gauge. | The file's size was taken for the cache's. | At most what its blocks are charged. |
| A pipe that never closes, and a connection that holds its own end. | Any close can be interrupted. | The node refuses descriptors, from Linux 6.16. Input is dropped first. |

**Not mended.** A user who splices the node's *answers* keeps its pages, and a capped node is killed. On older kernels the pipe still works. A delayed `region="auto"` is not found again after a truncation.
A second delayed write is refused while the first one's lazy coordinates are unwritten.

**What we take from it.** Two layers keep yielding, and for one reason each.

- **A dataset is only a prefix**, with no owner, version or lock of its own. So each operation checks for itself, in Python, and each round finds one that does not. A dataset should be an object in the directory.
- **The node shares kernel objects with its users**: sockets, and files in memory. Whoever shares one can make the kernel slow or keep its pages. Closing those ways one by one does not end. A small process for each user,
  in that user's cgroup, between the program and the node, would.
