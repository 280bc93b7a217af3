# Every change between 0.1 and 0.2

The changelog's list as it grew, one line for each fix. The changelog keeps what a user must know.

**Correctness**

- Restoring the only variable of a group that was added to a dataset keeps the group's newer attributes.
- A new array that copies the attributes of a variable in another group no longer replaces its own group's.
- A user who was shut out of a dataset after its snapshot has no say in its restore.
- A restored coordinate does not hide an inherited one from an operator's, a guest's or an unreadable newer variable.
- Under MPICH, records with members of several sizes arrive whole when they are sent from a view to ordinary memory.
- A graph over many opened datasets does not hold a Dask client up.
- A short outage no longer makes a backup leave out another user's array.
- A chunk that is still being computed when its delayed write fails, or is interrupted, no longer overwrites later commits.
- A chunk of a delayed write that has failed no longer overwrites later commits, if its worker was given up.
- Copying a variable's attributes onto another, or putting them back, no longer replaces its dataset's attributes. An `update` or an assignment of `attrs` does not rename its axes.
- Restoring the only variable of one of a dataset's groups keeps that group's newer attributes.
- A subgroup's deleted coordinate can be restored for the variables that had it, although an outer group has an array of its name.
- A restore no longer relabels a variable because it lists some other coordinate, such as a scalar one. A coordinate's unreadable attributes do not stop a restore.
- A restore in place is no longer refused for the quota because it follows the deletion too closely.
- A variable that is restored from a snapshot brings no old attributes to a dataset that was given away or shared since, or in which it is a guest's.
- A restore neither takes a dataset's attributes from a stranger's array, nor changes the owner's for one.
- One user's malformed attributes no longer stop the restore of a whole pool.
- A temporary for which the node's flash has no room goes to a file in `TMPDIR`, and no longer kills its program with SIGBUS.
- A paused node's programs no longer lose their bytes for a write that cuts too many entries to fit in any case.
- On full flash, a write that has waited at a hung disk no longer raises `NoSpace` if room was freed meanwhile.
- The Slurm hook no longer replaces, and later resumes, a drain that an operator orders while it waits for a node.
- Idle forked workers no longer stop their user's writers by holding temporaries that the flash turned down.
- A node no longer advises emptying its own directory when a later release has written it.
- The forked child of a Rust program no longer hangs now and then when it connects.
- An array of `datetime64` or `timedelta64` with no unit refuses times that have one, as NumPy does, and no longer saves bare counts.
- Under MPICH 4.0 with many datatypes alive, the copy of a view is no longer packed short in silence.
- A pending MPI receive refuses the commit only of views in which its datatype has bytes, not of those that lie between its parts.
- `MPI_Gatherv` and its relatives take tiles of a large view, whose datatype was resized to one element.
- `madvise` clears spilled memory, and views are pinned for MPI, also in a Python program whose extension in C or Fortran has connected first.
- A Dask task whose worker the scheduler has given up no longer deletes, truncates or renames.
- A variable that is added to a dataset lists the stored coordinates that it was given.
- A restore no longer relabels a variable that lists no coordinates, nor hides a coordinate that a newer variable inherits.
- A delayed region write or append moves off a Dask worker whose node has died.
- A dataset that is persisted on a Dask cluster keeps its version until it has been computed.
- An MPI buffer that has gaps and is for `MPI_PROC_NULL` may lie outside its view.
- An MPI datatype that covers two views which are neighbours in memory moves both.
- Fortran's `saltpan_narrow` no longer widens a dimension that was cut already, which could zero rows that were never declared.
- A paused node's programs no longer lose their bytes for a change that needs more of the directory's memory than those take, or that is at another limit too.
- A user who has used over half their quota can restore a snapshot in place, also of arrays that they have deleted.
- A paused node's programs do not lose their bytes for a restore that is over its quota.
- A change to the catalog that waits in vain for the room that a silent node holds raises `NoSpace`, not `OutcomeUnknown`.
- An array of the operator's own that has lost bytes no longer stops the backup of the rest.
- `import --append --drop` takes bounds whose stored coordinate is gone, unless they are times. xarray warns of a variable that was purged from the snapshot which it opens.
- Another user's restore of a snapshot leaves out a scratch array that has lost bytes, with a warning, and gives them the rest.
- A snapshot keeps the variable of a colleague who had left the group before it was taken, whatever becomes of the live array.
- The view of an aborted or refused write stays readable while nodes are drained, or lost one at a time, even if its transaction has lost scratch bytes.
- A drain waits for the uncommitted writes of a silent node, for as long as they are kept.
- It goes on waiting for them if the draining node is paused or restarted meanwhile.
- A whole pool moves to new addresses although its only seed joins before the voters.
- Lost bytes heal when a retired node that has their shards is started. It stays drained.
- Damaged scratch bytes no longer cost an aborted transaction its other views in a drain.
- A disk that fails under an aborted transaction's view holds drains up for a minute or two, whatever the view's size.
- A large shard is copied in parts when its file is deleted, or a crash leaves two of it, so that a small node has the memory.
- A disk that stalls while it sets room aside is seen to be slow.
- An open reader no longer gets the fill value for a tile that was rewritten twice while its owner's share of the directory was nearly full.
- A node that is drained while it starts no longer goes back into service. One that was down or drained already at its drain stays drained until `drain --cancel`.
- A drain or a repair no longer gets small nodes killed with an extent of up to half their memory.
- A node is no longer killed for memory when many programs read a block that was written in tiny pieces. A node whose own memory passes half of its cap gives back what it has freed.
- A view or a fork keeps its bytes although a record of its end call landed without an answer, or its parent was killed in that call.
- A view keeps its bytes although its large commit was published while its node was cut off.
- A batch that hears of its commit late is still told where its appended rows went.
- A batch is refused if its parts' updates depended on two lengths of one array. A part can read an array that was truncated, deleted or restored after the batch began.
- A scratch array that has lost bytes does not stop the restore of its snapshot, which warns of it.
- A backup names the arrays that were purged from its snapshot. An array that was closed and then deleted is restored closed.
- A commit that is over its quota no longer costs a paused node's programs their bytes when its user is at another limit too.
- A user who holds little can still write when a kept old version has taken the flash past the users' 88%.
- Repair starts on time although the lead keeps changing.
- After a rebuild, `outcome` says "committed" of a batch that was being published when the voters were lost.
- A node that is over 90% full is relieved although its shards are small.
- An idle pool comes to rest although a compaction does not fit.
- Repair ends although several nodes are nearly full, each to another degree.
- A pool with fewer failure domains than nodes no longer rewrites arrays for stripes that it cannot make, which could give later writes `NoSpace`.
- Large extents that a snapshot or a batch keeps are repaired on small nodes too. A copy that is too large for a node's memory is sent and stored in parts.
- `write_dataset` no longer stores other values or labels than it was given, for partly encoded values, leftover encodings and indexes, templates and `dump_to_store`. Only the call's own `encoding=` allows rounding.
- Delayed appends keep the values and the order of their calls, and one that is overtaken raises.
- A Dask write whose node loses its lease raises `Refused`, and not `NotFound`. An import ends although one of its processes is killed.
- Delayed appends keep the values and the order of their calls, and one that is overtaken raises. An append that is made at once along another dimension does not overtake them.
- A task of `dask.array.store` that the scheduler has given up no longer overwrites later commits. Each assignment in a task asks the scheduler.
- A delayed append with no Dask arrays waits for earlier ones. An append along a later axis of a lone array leaves it its name. Undecoded time bounds can be written to a region.
- A variable is not restored under other labels, nor does a newer one get restored labels, whatever their number.
- Nor does any other write of such a task, or of its threads and forked children. Delayed appends keep their order as arguments of another delayed call too.
- A group is not restored under newer labels of a group above it. A restore of too many arrays for one commit says so before it copies.
- A netCDF export marks NaT as missing. `attrs.clear()` keeps the axes' names and the dataset's attributes.
- Another user's unwritten fill values no longer stop a backup by filling its disk.
- `rebuild-directory` without `--yes` leaves an older format's mark alone. The Slurm hook ends its drain although the machine's comment was replaced, and no longer writes an old comment back.
- `--recode` keeps stored numbers that equal netCDF's default fill. Restoring one variable keeps its dataset's attributes.
- `--recode` needs `--lossy` to change netCDF's default fill in imported integers. Delayed appends can be persisted, and keep their order when Dask fuses them.
- A restore that adds nothing is not refused for the quota. Another user's scattered bytes or empty arrays no longer stop a backup.
- Restoring a whole dataset brings its attributes back, although a newer variable stays. A new snapshot records what it was taken of, so this holds for a dataset of one array too.
- An export or a restore warns of arrays that were purged from its snapshot, and an import of global attributes that differ. Bounds keep the units of a dropped coordinate. An export refuses a string or a name that its format would change.
- A netCDF export no longer masks or unpacks NumPy's times. A restore that is too large because of long names says so before it copies.
- A Dask worker whose node is down when it first gets an array no longer hangs the computation.
- A Dask task that was given up can no longer edit attributes, or write from a thread of its child or a child of its thread.
- Dask workers whose nodes restart together no longer all close. A child that is forked during another thread's first transaction no longer hangs.
- Exports keep zeros, dates and unmasked values. Imports refuse a file that is being written, and records with other fields.
- A restore no longer relabels a variable, replaces an array with lost bytes or reopens a closed one. A purge does not stop a backup, and `truncate` leaves a group's own dimension alone.
- Commands go by the pool that is named, whatever `SALTPAN_SOCKET` says, and wherever their programs go. A thread that enters a transaction that another has entered raises.
- Writes go on when repair, or one user, has filled the nodes that are left after a loss. Repair leaves 4% of their flash for that.
- An end call that runs out of time while it waits for flash raises `NoSpace`, and not `Refused`. A full node no longer keeps it from going round a slow disk.
- Compaction that finds no room no longer keeps writers waiting.
- A node that a drain has overfilled is relieved. Large extents are repaired and drained when only nodes of under 120 MiB are left.
- A writer that runs out of flash, quota or nodes can still read its view, and gets `NoSpace` or `Refused` from its end call instead of SIGBUS. What the pool cannot take goes to a nameless file in `TMPDIR` or `/var/tmp`.
- Such a writer frees its locks at once, and keeps its bytes while it waits at a barrier too.
- It keeps them while it is stopped, too. Such programs stop no other user's writes on a node whose flash has room.
- Transactions of hundreds or thousands of small views commit on a slow network. Beyond about 96 MiB of them, they are paged like large ones.
- A user's programs on one node share those 96 MiB, so ranks that end hundreds of tiny views together commit too.
- With faults by signal, `mprotect` on a view or a spill no longer shows zeros or loses stores. Under `saltpan exec`, however faults are caught, it fails there with `EACCES` unless it asks to read and write.
- `mprotect` fails there without `saltpan exec` too. From Linux 6.11, a program that protects such memory by its own system call is stopped before the protection is lost.
- That also holds for a call that is made while the pager prepares to evict the page. One in the last instant before the eviction is still missed.
- Under `saltpan exec`, `stat`, `statx`, `statfs`, `readlink`, `getcwd` and their relatives take paths and results in spilled memory. `writev`, `sendmmsg` and theirs fail with `EFAULT`, and not SIGSEGV, if their list is wild.
- A thread that is cancelled while it writes a large view to a file no longer aborts the program. `mprotect` does not mistake plain memory for a spill while other threads allocate.
- A cancelled thread no longer ends inside `malloc` or a call of saltpan, or aborts the program in `fork`. A child that is forked while a spill ends does not take plain memory for it.
- A short MPI message is stored whole by a datatype that has no gaps but is out of order, such as a transposition.
- Under `saltpan exec`, `open`, `fopen`, `access`, `rename` and their like take a path in spilled memory, and `sendmmsg` and `recvmmsg` take buffers there. `stat` and some others still do not (CL48).
- An MPI receive whose datatype has gaps may have a count that runs past the end of its array.
- Long columns commit in a tile too, and several in one transaction.
- Batches, crossing writes and truncations go on in an array whose point series the directory has no memory to merge. A part can update those points together with what its batch has written.
- A batch on a pool that is 80% full, and backward sweeps by many ranges or ranks, no longer raise a needless `NoSpace`.
- A paused node's programs keep their bytes if giving those up would free nothing, or the assignment that wants the room cannot fit in any case.
- They also keep them when another user goes over a quota.
- `committed_version` is never later than the commit. A batch's part never reads an array without the batch's earlier writes, even if its node loses its lease.
- The end of a batch of very many tiles no longer holds up everyone's commits.
- A part's `staged_version` is never later than its staging.
- A heartbeat that arrives after an election no longer takes an old version from under a view.
- One user's large edit of attributes no longer stalls everyone's commits for seconds.
- Views keep no more unsent than their node can protect in time, so a transaction that sweeps them many times commits on a slow network too.
- Setting one column of hundreds of thousands of short rows commits. A transaction with too many pieces raises, and no longer hangs.
- A retry straight after a failed end call no longer raises `Deadlock`. A commit that is over its quota says so, instead of blaming the directory's memory.
- A dataset write, import, restore, truncation or move is one commit. `Unavailable` and `Refused` mean that none of it happened, and the id of `OutcomeUnknown` is that of the whole.
- An append that has lost its turn is refused. An appending import that is killed and run again appends once, and repeated times are found whatever their variable is called.
- A Dask task that wakes late, or a delayed write that is computed again, reverts nothing. A delayed write is refused after a truncation.
- That also holds after a day, and for an import that wakes after its own retry. A region cannot relabel a 0 in a partly written coordinate.
- An appending import that is killed as it ends is not made twice. To append the same files without times again within a day, pass `--start STEP`.
- A colleague's array belongs to a shared dataset if the system lists them in its group. A user who keeps spliced pages is blamed for the answers that they leave unread, and a busy user is less often refused in their place.
- A call that writes over 16 MiB of a view to a file starts its writeback as it goes, on overlayfs too. Appends and other writes can still get a program killed for dirty pages under cgroup v1 (CL45).
- A colleague's array belongs to a shared dataset if the pool has seen them in its group, or the system lists them there. A private array of theirs no longer takes their others out. A user who keeps spliced pages is blamed for the answers that they leave unread, and a busy user is less often refused in their place.
- A large `write` of a view starts its file's writeback as it goes, so the program is not killed for dirty pages under cgroup v1.
- A read that names a version from during a restore or a save gets `NotFound` for the new arrays, where it got their fill value.
- Delayed appends and overlapping regions end however many are computed together: a Dask task that waits for locks gives its thread back.
- A write is refused if another has changed its coordinates before it commits, or has put values at the labels that it replaces. Of two writers that begin a dataset with `mode="a"`, one gets `Refused`, not `AlreadyExists`.
- An export writes its files back as it goes, so their dirty pages do not get it killed for memory.
- A tree cannot relabel the groups that it leaves out, nor a tile the tiles beside it. A write with `group=` must have the labels that the group inherits.
- A region cannot relabel zeros that repeat in an index. A restore needs no address space for a coordinate, and keeps its zeros as labels at any size.
- A region cannot relabel a long run of zeros in a coordinate after an append, a truncation or a restore either.
- No user's attributes can take the room for a backup's snapshot, so one user's can fill only two fifths of the directory. A backup needs no named snapshot for more than 16,384 arrays.
- A snapshot keeps the variable of a colleague who leaves the shared group afterwards, and a backup keeps it whenever they leave.
- A variable that a colleague has added stays in the dataset when its owner makes that read-only.
- An array that a colleague makes in a shared dataset is one of its variables for the owner, whatever its group, and from C, Fortran and Rust too.
- `chmod`, `chown`, `truncate`, attributes, `rm` and `restore --to` never touch another array that has taken the name.
- Deleting a variable keeps the attributes of groups that have no variables.
- A disk from before the pool grew, a mistaken or unused `rebuild-directory`, or a copy of the pool could replace the directory, and lose everything. Nodes now tell
  histories apart, and keep the logs that they give up. A rebuild is refused while nodes run, is dropped if the old directory can go on, and deletes no
  shard for a day. **The runbook's steps have changed.** A pool of one or two nodes waits for `seeds` that it does not know.
- A transaction or batch whose `update` range depends on an array's length, such as `[-1:]` or the whole array, is refused if an append has changed what that means. **Beside appends, give the range a stop.**
- Idle views cost no traffic, so very many of them no longer fill the leader's link.
- A voter gets the directory over a slow link too. A `drain` that fails says so if it may take effect all the same.
- A node that is added to a copy which has never run no longer joins the original.
- Nodes of a copy whose `seeds` name its own machines no longer stand in for nodes of the original that are down. If all of a node's seeds move with it, they must all run, or it needs a seed that stayed.
- A node does not join a copy of its pool, even one that can reach no other node, or that starts in steps. If most voters move, a node that stays needs one of their new addresses in its `seeds`.
- No reader sees a commit that three nodes alone have recorded, and no shard is deleted for it. A pool of five does not take the word of voters that are known to have been cut off.
- `outcome` raises `NotFound` for a transaction that a rebuild gave up, instead of calling it refused.
- A transaction or batch whose `update` range depends on an array's length, such as `[-1:]`, is refused if an append has changed what that means.
- On Linux 5.19 or later, with userfaultfd, a program that drops pages of a spill or temporary with `madvise` behind the library's back is stopped, instead of reading old bytes.
- A short MPI message undoes no store of another thread, and threads that flush one window or start requests lose no message. MPI's copy of a small halo never spills.
- Datagrams of over 1 MiB and sends with `MSG_ZEROCOPY` are right on a view. C and Fortran turn down an append that has an index, which they ignored.
- On AArch64, and where memory may not be made executable, a nonblocking MPI receive or a persistent request may span more than memory.
- An MPI message is stored whole, even if its buffer was cleared after the receive began. Threads that share a descriptor read whole records into views.
- A read whose count runs past the end of a view fills the view. MPI is wrapped in a library that is opened with `RTLD_DEEPBIND` too.
- With userfaultfd, a program that drops pages of a spill or temporary with `madvise` behind the library's back is stopped, instead of reading old bytes. Without it, the call fails if `ulimit -l` is unlimited, from Linux 5.18 on.
- On x86-64, an MPI request may be started or completed through an address that was looked up before the program connected.
- That also holds on AArch64, and where memory may not be made executable: MPI is then given the view itself, pinned.
- A C signal handler may touch a view while its thread is in a saltpan call, or in `malloc`.
- Where `userfaultfd` is forbidden, a program may block all signals, install a crash handler at any time, and use several connections.
- There, the thread of a `SIGEV_THREAD` timer may use a view. So may a C or Fortran thread that blocked all signals before the program connected, without `saltpan exec` too.
- There, a signal handler that jumps out of a loop over a view no longer has the program's local variables overwritten.
- A fork no longer hangs if another library's fork handler waits for a thread that allocates or opens a view.
- Fortran's `saltpan_view` takes a pointer that is private to an OpenMP thread, whatever the stack held.
- `MADV_DONTNEED` on a spill gives zeros through `syscall` too, and without `saltpan exec` where the kernel cannot report it, except on machines with RDMA.
- A commit is refused while MPI is still receiving into one of its views. A forked child that could not inherit a view gets SIGBUS from it, not SIGSEGV.
- `wait_for_change(timeout=0)` no longer misses a commit while a batch is being published to the array.
- The commit of a user with a quota, or the restore of a snapshot, can no longer stall every other commit.
- A read or `locate` with steps, such as `a[:, ::2]`, over bytes that were written as tiles no longer stops its node, or gets it killed for memory.
- A program can no longer stop its node with descriptors, unread answers, spliced answers, a workspace that it keeps, or the holes of its cache.
- Nor can it stop other users with spliced pages, very many mappings of its cache, pipes that never close, or millions of open reads.
- A node starts although the port of its metrics is taken. The shipped configuration has port 461, which no user can take, and the shipped unit has `CAP_NET_BIND_SERVICE` for it.
- Compaction also rewrites extents that are mostly live, if their dead bytes take their owner past a quota.
- libsaltpan and `saltpan exec` load no library that another user has put in `/tmp`, and a set-user-ID program ignores `SALTPAN_PRELOAD` and the variables that choose a node.
- C and Fortran see an array whose dtype does not match its elements' size as raw bytes. `recv` with `MSG_TRUNC` from TCP leaves a view alone.
- Dead bytes count against their owner, whether a snapshot keeps them or compaction is kept waiting, so a user within a quota cannot fill the pool.
- A reader who keeps too much of old versions gets no further view, batch or snapshot that would leave the owner no room to rewrite.
- Bytes that lie among tens of thousands of lost tiles can still be read, by a range with steps too. So can a snapshot's bytes that lie over lost ones.
- A paused node's programs keep their bytes unless another commit really needs the room. A half full directory, a quota or a firewall no longer takes them away.
- Scattered writes beside another writer can no longer leave an array that refuses overwrites and truncations. Nor is a part or a truncation refused while others commit tiles.
- Tens of thousands of small appends, and long backward sweeps, no longer fill the directory.
- `saltpan locks` and `unlock` see every lock, not only the first thousand.
- A user's fill values could pass for frames of the directory's log, and keep the pool from ever starting again. Frames now have a MAC.
- A commit that only three nodes of a larger pool have recorded ends in `OutcomeUnknown`, where it was confirmed after 1 s.
- With one old disk, a leader or a candidate that woke just after other voters had restarted could lose a commit, or lead beside another. Both are fixed.
- A voter that could not read or write its log passed for one with an empty disk, and two old disks could then hide a commit. It is now waited for.
- A voter whose flash hangs for 10 s stops voting until that ends, and no longer keeps restarted voters out. The log of a pool that is often restarted is compacted.
- With two voters out, three that had restarted could fail for ever to elect a leader.
- Two more kinds of lock cycle through a batch raise `Deadlock`, instead of waiting for ever.
- A write that is open while the pool grows past two nodes, or that begins just after, is no longer refused.
- A batch that began during a restore, import or dataset write could read the new arrays unfilled. They are now `NotFound` for it.
- A user can no longer pose as another's thread, and so make it raise `Deadlock`.

**Drains, repair and status**

- A drained node that was frozen or cut off for 4 s went back into service. It now stays drained until it is restarted or the drain is cancelled.
- Data that was written before a pool had its failure domains, or its third one, was called healthy although one rack's loss destroyed it. It now counts as
  under-protected, and repair spreads it. After an upgrade such a pool is `degraded` until that is done, and may take more flash.
- A pool of up to eight nodes or domains could refuse writes for good after a reboot. Full nodes are now relieved, and narrow stripes widened again.
- A transaction that is open while failure domains are added, or come back, spreads its data over them before it commits.
- Repair, top-ups and compaction that cannot reach their shards, and slow writers, no longer stall their node's other commits.
- A leader whose disk is a little slow at every write hands over, and a user's small commits no longer wait for all its renames. A crawling voter no longer fills the leader's memory.
- A pool whose machines all have new addresses restarts if one seed runs. A node that keeps its address needs one of the new ones in its `seeds`. One that waits for two lost nodes says that empty directories will do.
- Shards that a re-cut abandons are freed at once, so they no longer fill a tight pool or choke repair.
- `drain` checks the room node by node, with the narrower stripes that it will cause, and fails after any minute in which nothing moves.
- Repair and `drain` no longer wedge a tight pool by cutting stripes narrower for a node that is full only for a moment.
- A slow disk that has stalled once is used again before the other nodes fill up. Pools that are a little larger than a stripe fill evenly.
- Repair no longer gets small nodes killed in a pool that also has large ones. A damaged shard in the shard cache no longer leaves the pool `degraded`.
- Rebalancing ends in a pool whose racks are uneven. Commits go on, and `drain` works, when the only node of a third domain is lost.
- `drain` waits until other nodes' open transactions have moved their shards off the node. An open `update` is no longer refused because a drained node was switched off.
- `status` says `data lost` while a snapshot or a reader keeps a version that has lost bytes, and names it.
- On a file system without direct I/O, a write could be acknowledged although its sync had failed. That is fixed.

**Scale**

- The directory keeps one record for each series of extents that a transaction writes in order. A saved sweep of 60 TB is a thousand entries, not a million.
- A batch of tiles is no longer refused for the number of earlier writes that it cuts, nor a range with steps for the tiles under it.
- A thousand ranks can commit tiles over slabs, or slabs over tiles, at one barrier.
- A reader of an array with over 2,048 tiles could get zeros for a few bytes while another write or compaction cut those tiles, or when
  the map came from two voters, of which the second lagged. Both are fixed.
- `saltpan import` no longer takes over libnetcdf's misreading of a variable that stops short of an inner unlimited dimension.
- `Pool.snapshot`, and so exports and backups, could miss an array that was being renamed, or have older attributes than bytes. That is fixed.
- A child that was forked while another thread stored or allocated could read old bytes of views and spilled arrays, or die. Such threads now wait
  for the fork. One failed write no longer costs a child its other views.
- MPI that was called through `ctypes` or `dlsym`, or from a library loaded under an open view, could lose messages in silence. It is now wrapped.
- POSIX AIO, `madvise`, and waits on locks, conditions and semaphores work in spilled memory, and new arrays work after the node's restart.
- A view could read zeros after the program closed its descriptors on Linux before 5.9, or after the node failed to write to the program's socket.
- A C call that fails in an `atexit` handler returns its status. An end call that a busy node turns away frees its locks. Appending a large view to a
  file no longer takes its size in memory when `$TMPDIR` is full.
- `a[i] = x` stores masked values as the array's `_FillValue`, and raises for a NumPy scalar that does not fit. `a == 0` raises instead of being `False`.
  `write_dataset` refuses an append that would change a whole number, or move a time by over a second.
- Taking a name first could give a user the permissions of a restore or an import. Snapshots of mostly overwritten extents escaped the quota, and a
  range with steps on a vast array could stall a node. All three are fixed.
- A long listing could show half of a rename, to `ls`, `mv` and `rm -r` too, and others' renames could keep a dataset from opening. Listings are now of one version, or raise.
- A stranger's array under a dataset's name could change its values, lock its owner out, stop its appends, or be given an operator's private variables. It is now
  left out. A reader who owns none of a mixed dataset gets `PermissionDenied`, and can pass `owners=`. `mode="a"` no longer adds to a dataset that you may not write.
- One user's array, or a snapshot called `nightly`, could stop the backup of all. The folder now appears without that array, and the command fails by its name. **Take the runbook's new lines.**
  An operator's restore of a user's folder no longer trusts its manifest.
- An ordinary user's restore does not make a stranger's array their own, and a restore warns of what its backup left out. A colleague's new variable is open to the
  dataset's group as far as the umask allows. `saltpan exec` writes through no link in another user's pool.
- An import raises for a broken link in a Zarr store, and reads a store whole although a folder above it is moved meanwhile. A region of some variables cannot relabel the others.
- A variable that was moved into a dataset could give it the global attributes of the one that it came from.
- A user could forge the key of a cached block, and so change what other users read from unwritten parts of arrays. Keys are now SHA-256.
- A write to a dataset could go into an array that a stranger had put there, and `purge` missed arrays that a dataset write had replaced. A user could have a
  capped node killed by splicing its pages, or starve others' views. All four are fixed.
- A user could stop a node by sending it a descriptor that is slow to close, by making a workspace slow to free, or by leaving answers unread
  on connections that had ended. All three are fixed.
- A write, attribute or `chmod` could be acknowledged into a variable that an append was rewriting, and be lost with it. Now one of the two
  raises. `Pool.rename` deletes the arrays that it is `replacing` in the same change.
- A resumed import could publish the old values of files or Zarr stores that had been edited in place, and kept the first run's umask. It now starts anew.
- A user's concurrent writes or imports of one new dataset were mixed; now the later raises `AlreadyExists`, or with `mode="w"` replaces the earlier.
  Concurrent writes with `mode="a"` lost each other's global attributes. That is fixed.
- `saltpan export --overwrite` deleted any folder of that name. It now replaces only files and Zarr stores. A new `group=` gets its dataset's permissions.
- `write_dataset` no longer replaces a scalar or curvilinear coordinate in passing, nor adds a variable to a dataset that changed while it was computed.
- A delayed append that Dask runs again within a day is made once. A restore names the newer arrays that it leaves.
- A restore that would give a newer variable other coordinates now raises `ValueError`. Before, it only warned.
- A node that could not make a timer left an ended connection's input unread. That is fixed.
- `import --along` shifted times whose reference has a bare hour. `export --split --overwrite` deleted numbered files that no export had written. Both are fixed.
- `saltpan up` refuses a folder that another user has made or can write, and no longer deletes anything because a file is called `founding`.
- An export is synced before it replaces anything, and swaps a store in one step. It never replaces a link, a device, a store with other files in it, or
  without `--overwrite` a file that appeared while it ran. It takes no permissions from another user's file. On a full disk it says so, and leaves nothing.
- `truncate`, `restore`, `import`, `export` and `backup` refuse an empty argument. In Python, the default of a restore's `to` is now `None`.
- An import fails if its source changes meanwhile, if a classic file lacks any value, or if a Zarr variable has lost its metadata. A helping task that has
  imported nothing fails. `drop="name"` drops only that. Dask workers that have threads no longer crash in it.
- A backup's manifest has a checksum, and is format 2. Older backups are still restored.
- In xarray, a position outside a dimension raises, `open_groups` keeps two groups' variables apart, and plain numbers are not written into times. A region
  cannot relabel a 0. Unwritten rows of floats, and of imported variables that have a `missing_value`, read as missing.
- `write_from` and `read_into` went to the wrong element for a `start` of a narrow NumPy type. A transaction or batch that Ctrl-C meets in its end call
  now says that it committed. A part of a batch stays one when it is joined with other ranges. Records may have their fields in any order.
- Repairs of extents that had just been collected could hold up a node's commits for as long as a holder was cut off. That is fixed.
- A node that is silent for up to five minutes keeps the versions that its views read and their uncommitted writes, through a change of leader too.
- Deleting, purging or closing a snapshot no longer kills a program that has just opened a view of it.
- A run of small assignments, `a[i] = x`, takes one log entry each instead of two. The Rust client has `Pool::assign`.
- A job's commits are no longer held to a third of the directory's time while another user is active.
- A storm loads the nodes more evenly, and a node keeps only 0.3 s of it in flight, which halves its slowest end calls.
- A failover costs the voters a quarter of the polls, and a leader whose link is bad hands over a second or two sooner.
- A small commit costs readers only the bytes of the map that it changed, also when they are thousands of commits behind.
- A large directory applies a small commit in two thirds of the time.

**Running it**

- `saltpan job` reports what a job read and wrote, where it waited and what would help, also as a page with plots. `top` and `locks`
  name Slurm jobs and commands, and give a lock's age.
- `status` names the arrays that are under-protected, and gives the progress and the end of repair and drains. One that stalls is `degraded`.
- `saltpan wear` gives the bytes written over each drive's life, and by user. There is an alert on drive writes a day.
- The drain hook is now Slurm's `HealthCheckProgram`, not a trigger: remove the old one with `strigger --clear`. `job.sbatch` requeues
  a job whose node dies. Both are tested under a real Slurm.
- `saltpan key rotate` and `saltpan key retire` change the pool's key while it runs.
- The benchmarks are a program of their own, `saltpan-bench`, which `saltpan bench` and `saltpan demo` start. `saltpan bench scale`
  runs a scale model of a job of 1,000 ranks and a million stripes.

**Ordinary programs**

- The points of a NumPy fancy index, and of `np.add.at`, are fetched many at a time.
- Threads take turns when a node has no room for the windows of all. On a stand-in, OpenBLAS gets one thread for each 128 MiB.
- Many arrays of 128 KiB to 1 MiB now spill, instead of killing the program.
- A program could keep a node's memory after it had hung up, or claim all of a machine's and make other users' arrays spill. Both are fixed.

**MPI, and installing**

- Every MPI call is right on a view or a spilled array, or stops the program with a remedy, with or without `saltpan exec`. Before,
  receives from `MPI_PROC_NULL`, neighbourhood collectives and nonblocking reductions could give wrong values silently.
- A `write` from a view is no longer torn by other writers. `fputs`, `fprintf`, `setvbuf` and `getrandom` work on views.
- The Python package no longer replaces `np.save` and `np.fromfile`. The preload library, which every program loads, serves them.
- The Python package carries `libsaltpan`, its header and the Fortran module, and `saltpan flags` names them. `make wheel` builds a
  manylinux_2_28 wheel, and `make docs` a site with search and an API reference.

**Disks**

- A node never acknowledges into a file that was deleted, renamed, replaced or truncated under it. It reports the loss within
  a second, and rescues what it can still read. This covers shards, the directory's log and the record of the newest commit.
- A shard that fails a read is quarantined and tried again, instead of deleted. Passing I/O errors no longer destroy data,
  while a node runs or while it starts.
- Writes and reads go round a slow disk, which `status` and Prometheus name. A small pool that needs its flash still writes stripes to it.
- A shard that is found lost while its transaction is open is replaced before the commit. Before, the commit could be acknowledged with one spare too few.

**Data stays where it was written**

- A writer can cache its stripes' data on its own flash, so that it reads them back without the network.
  By default it does so only as far as it measures that to pay. Stripes go round a holder that lags.
  The setting `layout` is `auto`, `local`, `striped` or `copies`.
- `array.locate`, `saltpan_locate` and `saltpan locate` say which nodes hold a range.
- Small reads cost only their 4 KiB pages, and go through io_uring where there is one. The disk's queue deepens with the device,
  and a large node uses more threads and connections.

**Housekeeping**

- `saltpan ls` shows written bytes and dates, and totals with `--summarize`. `saltpan mv` and `pool.move` rename a dataset.
- `saltpan truncate` shortens axis 0, and `saltpan restore --snapshot` goes back to a snapshot. Neither copies data.
- `saltpan backup` and `saltpan restore --backup` copy arrays exactly, with their owners and modes, to `.npy` files and back.
- The pool deletes what a dead import had staged, and `ls` says how much that is meanwhile.
- Pools, arrays and snapshots have an HTML representation in notebooks.

**xarray, import and export**

- Joined and appended files read back exactly, or are refused with a flag that resolves it: `--recode`, `--lossy`, `--attr`,
  `--drop` or `--allow-repeats`. Time that goes backwards gets a warning.
- A Dask append appears whole or not at all, and concurrent appends along any axis take turns. `template=True` only makes room.
- Replacing a dataset or an exported file keeps its permissions, and `export --split --overwrite` removes the earlier series.
- Enums, and the types and bytes of text attributes, survive a round trip through netCDF.
- Many small files import at 0.8 to 1.0 of the rate of one large one, within a stand-in's memory. A Zarr export joins netCDF's small chunks.
- Arrays have a `fill_value`, which unwritten elements read as. It defaults to the attribute `_FillValue`. C has
  `saltpan_create_filled`, and Fortran an optional `fill_value`.
- A variable in a group no longer gets the root's coordinates. A region write with other coordinates, or with another
  `_FillValue`, is turned down.
- `write_dataset` has `mode`, `group`, `encoding`, `append_dim`, `region="auto"` and `compute=False`, as `to_zarr` does.
  `write_datatree`, `open_datatree` and `group=` are new. Values that would not read back as given are turned down.
- NumPy's large arrays also spill outside transactions, so xarray works on more than memory without Dask.
- Only what would break the cap is spilled, by one account for all the programs of a node. A program that fits spills nothing.
- A program lets go of its dead node's cache.
- `saltpan import FILE... NAME --along DIM [--append]` joins many files. It runs on many nodes, and resumes after a kill.
  `saltpan export --split DIM=STEPS` is the reverse.
- A Dask computation finishes on the other workers when one worker's node dies.
- Imports that run at the same time no longer delete each other's arrays.

**Batches**

- `pool.batch()` makes the transactions of many processes one commit. C and Fortran have `saltpan_begin_batch`;
  `examples/heat_mpi.c` uses it.
- Dask writes to a region appear whole or not at all.
- A transaction whose record would be over 16 MiB is staged in several, instead of turned down.
- `saltpan bench campaign --batches` and `saltpan bench storm --batch` measure them.

**Node identity, permissions and locks**

- Of several processes with one node id, as after cloning a disk, exactly one serves and votes. The others stop with status 17.
- `chmod` and `chown` no longer expose bytes that were overwritten while the array was private. `saltpan purge` and `pool.purge`
  remove an array from other users' snapshots.
- `outcome` can no longer refuse another user's transaction when that transaction's node is slow to answer.
- `saltpan locks` lists locks, and `saltpan unlock` breaks one.
- `saltpan up --node K` works on a drained node that was just killed.

**Tiles**

- A write range without steps is no longer turned down for its number of runs, and is one entry of the map for each extent instead
  of one for each row. The edges of a large tile are also stored apart, so that reading a halo fetches little else.

**The map**

- After a commit, a node fetches again only the pages of a large array's map that have changed.

**Users who share a pool**

- Old versions are counted as they are stored. A user whose views keep too much can still read and delete; their commits are refused instead.
- An update that fragments an array faster than it is compacted waits at its begin, instead of being refused at its end.
- Every log entry and every query has a budget of work, and users take turns at the voters. Thousands of columns in one transaction,
  crafted strides, long queues for a lock, and deleting a huge array no longer stop the pool. A transaction may declare 16,384 ranges.
- A leader that had lost its quorum could end the leases of sound nodes, and so make a read fail with `RangeLost`. It now confirms
  its lead first.
- Each user is charged for the directory's memory, old versions, temporaries, uncommitted writes, and a node's memory for connections,
  calls, transactions and views. None can take all of any, and repair and operators have a reserve. A quota now also counts what
  a user's snapshots keep. `status` says `user at limit` and who; `saltpan quota` has two more columns, and `users` in the JSON has named fields.
- Listings of arrays and snapshots come in pages, so large attributes no longer break them.
- A seeded fuzzer, `python -m tests.hostile`, checks that the valid but costly calls of one user harm no other.
- Users share a node's threads and its connections to other nodes. Before, a thousand waiters on one node held up its
  heartbeats, and it lost its lease. While another user is at work on a node, a user's calls of over 32 KiB start at a limited rate.

**Views**

- `saltpan exec` preloads a library by which files, sockets and MPI work on views with no pin, and large allocations of C, Fortran and Numba
  spill. It no longer needs `--node`. Where the operator allows kernel faults, views use them. `doctor` says which is in force.
- Walks down columns, blocked loops and random points fetch the pages that they need instead of whole blocks, for reading, writing and
  temporaries. Read-ahead follows each thread's nest of strides, has a bounded share of the memory, and shrinks when it goes unused.
- Read-ahead, batches and the pager's threads grow with the node.
- Read-ahead is bounded by the pages that a program is seen to use, and loops across rows have twice the room on a small node.
- A transaction that stores the same pages many times no longer keeps every copy on flash until it ends.
- A program that fetches far more than it uses gets one warning, and `top` and `status --json` list each node's busiest programs.
- UCX, libfabric and Open MPI are told when a view's pages are replaced or dropped. Before, RDMA could send stale bytes.
- Views and open transactions survive `closerange`. Before, a view could read zeros.
- A forked child reads its parent's views and spilled arrays as they were at the fork. Its stores to a small view no
  longer vanish in silence.

**Reading and compression**

- Rows that are read out of order are cached by how often they are read, and compressed when they do not all fit.
- A compressed extent has an index of its frames, instead of padding each to the longest. Land is masked out. Levitus
  temperature is stored 2.68 times smaller, where it was 1.50. Noise and smooth data can share an extent, and extents are filled to a stored size.
- The codec is about twice as fast on smooth fields, and four times on ocean fields with land.
- A cold block takes one request to its holder. Small reads are batched, and fetch only their own pages or frames.
- Caches, idle peers and the flash cache keep blocks compressed as they arrived.
- While commits go on, freed flash goes back to the file system slowly, so that it no longer stalls them.
- If more than two holders of a compressed extent are lost, all of that extent is reported lost until one returns.
