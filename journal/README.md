# The journal

One file for each design decision: the problem, the options and their numbers, the choice, and the
wrong guesses. An entry describes the code as it was then; [docs/](../docs/architecture.md) describes it
as it is. Raw figures are in [bench/results](../bench/results). A study that an entry names and that is no longer in
the tree can be run from commit `55469ab`, or if it is not there, from `e0b3aff`.

## Rules that replaced guesses

| Entry | The question |
|---|---|
| [restarts-by-consent](restarts-by-consent.md) | Which jobs are run again, and how is a mistake refused before it does harm? |
| [mpi-worlds](mpi-worlds.md) | How does an MPI program outlive a machine, with the site's own launcher? |
| [first-writes-and-looks](first-writes-and-looks.md) | When does a file count as changed, or as looked for? Who knows of an open append, or of a gift? |
| [undoing-files](undoing-files.md) | What becomes of the files that an uncommitted step has changed? |
| [what-a-restart-reads](what-a-restart-reads.md) | Which names, files, pipes and workers must a restart find unchanged? |
| [one-key-for-each-dimension](one-key-for-each-dimension.md) | Which steps of two files are the same? |
| [repeats-by-labels-and-keys](repeats-by-labels-and-keys.md) | How does the pool know an append that Dask makes again? |
| [receipts-follow-their-rows](receipts-follow-their-rows.md) | What becomes of a key when its rows are cut, restored or cloned? |
| [changes-to-copies](changes-to-copies.md) | What becomes of a change to a pickled write view, or to an attribute's value? |
| [one-rule-for-the-mount](one-rule-for-the-mount.md) | How does no reader of a mounted file carry on after a failed read? |
| [rights-follow-ids](rights-follow-ids.md) | Who may read a deleted array, and how does the pool know a view's holder? |
| [lending-by-modes](lending-by-modes.md) | Which arrays may a server or an export pass on? |
| [forced-recovery](forced-recovery.md) | What may an operator's word vouch for, when voters are lost? |
| [last-copies](last-copies.md) | When may a file be replaced or deleted, if the pool may rest on it? |
| [second-readers](second-readers.md) | What does an import check, where the library that reads a file is wrong? |
| [clones-and-copies](clones-and-copies.md) | How is a node kept from its clone, and a pool from its copy? |

## Transactions and the directory

| Entry | The question |
|---|---|
| [what-the-fixes-of-0.5-cost](what-the-fixes-of-0.5-cost.md) | How much slower have the fixes since 0.4 made commits and steps? |
| [live-holders](live-holders.md) | Which holders may a commit count, and what does it do about one that is silent? |
| [format-10](format-10.md) | Which encoding lets stored types grow, what does a commit pay for it, and why is the old state machine kept? |
| [logs-and-schedules](logs-and-schedules.md) | Who wrote an array, who pays for remembering that, and who takes a scheduled snapshot? |
| [other-users-in-schedules-logs-and-stores](other-users-in-schedules-logs-and-stores.md) | When may a schedule delete, what may a server take from outside its group, and which steps are commits? |
| [rolling-upgrades](rolling-upgrades.md) | How do two releases share a pool, and how is the old one shut out afterwards? |
| [commit-protocol](commit-protocol.md) | How is a commit saved, atomic, fenced and over in 10 s? |
| [small-commits](small-commits.md) | Where does the time of a 4 KiB commit go? |
| [versioned-map](versioned-map.md) | How is a map of a million entries kept at many versions? |
| [groups](groups.md) | How does the directory keep groups, and change a whole tree in one entry? |
| [series](series.md) | How does the map of 60 TB become a thousand entries? |
| [joint-entries](joint-entries.md) | How does a step cost the directory by nodes, and a finished field take ten bytes a tile? |
| [one-begin-for-a-node](one-begin-for-a-node.md) | How does a node begin all its ranks' reads and updates with one question? |
| [mailboxes](mailboxes.md) | How does a program make a million lookups a second? Also why KN22 stays open. |
| [whose-job-this-is](whose-job-this-is.md) | Which of a process's variables are its launcher's, and which record is its job's? |
| [ending-an-attempt](ending-an-attempt.md) | How is an earlier attempt kept from running, and from the job's files? |
| [what-the-check-cannot-see](what-the-check-cannot-see.md) | Which of libraries' objects may the check of variables pass over? |
| [following-files](following-files.md) | How does a restart know whose bytes a file has, and where an input stood? |
| [reading-a-step-back](reading-a-step-back.md) | Where do a read-back's seconds go, with real ranks? Also the last planted bugs, and the barrier. |
| [lattices](lattices.md) | How do a barrier's locks and commits cost the leader little, and keep it busy? Also KN24, RCD4 and LED4. |
| [many-ranks](many-ranks.md) | What does a step cost with a rank on every core, and how do ranks share extents? |
| [range-locks](range-locks.md) | How are locks exact to the byte, fair, and cheap? |
| [bounded-work](bounded-work.md) | How is the work of any log entry bounded, and shared among users? |
| [leaders-window](leaders-window.md) | Why did one user's commits stall for 12 s while the leader was mostly idle? |
| [fairness](fairness.md) | Which few mechanisms keep one user from crowding out another? |
| [one-entry-writes](one-entry-writes.md) | How does `a[i] = x` take one log entry, and what limits small commits? |
| [series-lookups](series-lookups.md) | How do lookups stay fast while small commits make new versions? |
| [failover](failover.md) | Why did a failover grow with the pool? |
| [lossy-leaders](lossy-leaders.md) | Why did one run in a hundred stall for over 3 s? |
| [small-operations](small-operations.md) | What must a read's begin and a small commit wait for? |
| [map-slices](map-slices.md) | How do lookups survive thousands of commits a second? |
| [waiting-for-memory](waiting-for-memory.md) | Where do a small commit's 30 µs go, and a small update's? |
| [tiles](tiles.md) | How is a tile of a million rows one entry of the map, and its halo cheap to read? |
| [maps-by-box](maps-by-box.md) | How does a read among 32,768 tiles learn only of its own? |
| [large-catalog](large-catalog.md) | What does the leader's thread do that grows with the catalog? |
| [directory-only-nodes](directory-only-nodes.md) | What does a pool of 2,500 nodes need from its voters? |
| [cuts](cuts.md) | How do tiles land on other writes without ever being refused? |
| [overlays](overlays.md) | How do a thousand ranks commit tiles over slabs without a million cuts? |
| [pages-in-several-answers](pages-in-several-answers.md) | Why did a few pages of a field of 3,000 tiles read as zeros? |
| [collection](collection.md) | When may an old version go, if reads are not logged? |
| [consensus-library](consensus-library.md) | Which Raft library, and what is built around it? |
| [staying-on-raft](staying-on-raft.md) | Is `raft` 0.7 still the right library, given its advisories? |
| [directory-scale](directory-scale.md) | Does one directory carry 60 TB and 512 nodes? |
| [returning-voters](returning-voters.md) | How does a voter come back, when its disk may be old? |
| [batches](batches.md) | How do 1,000 parts appear at one version, if each log entry may do only so much? |
| [each-steps-own-version](each-steps-own-version.md) | What does a step between two saves read, and what keeps that version? |
| [unsaved-steps](unsaved-steps.md) | Where do steps live that are not saved, and how do their ranks take turns with no log entry? |
| [thin-selections](thin-selections.md) | Why did a point's series move 100 MB, and who decodes its frames now? |
| [xarray-cliffs](xarray-cliffs.md) | Why did flox never finish, and Dask spill many times its variable? |
| [teams](teams.md) | How do a job's ranks meet, and how does the job outlive its nodes with the same answer? |
| [teams-through-faults](teams-through-faults.md) | How does a team outlive a restart of its node, and what do a round and a crash cost it? |
| [overtaken-reads](overtaken-reads.md) | What does a restarted job get when it reads, outside its steps, what they have changed? |
| [failing-closed](failing-closed.md) | Which checks could be passed by making them slow, and who may read an old version? |
| [user-shares](user-shares.md) | How does one user leave enough for the others? |
| [ending-connections](ending-connections.md) | How does a connection end, when its program is hostile? |
| [old-versions](old-versions.md) | Who is stopped when views keep too much? |
| [duplicate-nodes](duplicate-nodes.md) | How is a clone of a node told from its restart? |

## Flash and network

| Entry | The question |
|---|---|
| [extent-store](extent-store.md) | A file for each shard, or slabs? |
| [disk-faults](disk-faults.md) | What happens when files vanish, reads fail for a while, or one disk crawls? |
| [mild-faults](mild-faults.md) | How is a node named that is only a little slow, without naming a busy one? |
| [slow-nodes](slow-nodes.md) | How is a slow link or processor told from a busy one? What if a node cannot be dialled? |
| [disk-queues](disk-queues.md) | Threads or io_uring, how deep a queue, and what does a holder's processor do? |
| [layout](layout.md) | Three copies, or Reed–Solomon? |
| [campaign-bytes](campaign-bytes.md) | What does a rank of the campaign wait for, and how can it move fewer bytes? |
| [rewrites-in-place](rewrites-in-place.md) | Why did twelve writers cost more for each byte than four? |
| [several-drives](several-drives.md) | How does a node use several drives, and when has one failed? |
| [holder-limits](holder-limits.md) | What do the wire and a holder cost at the least, and why do fewer wake-ups and syncs gain nothing? |
| [write-path](write-path.md) | What does a stored byte wait for, and why does a deeper outbox gain nothing? |
| [write-copies](write-copies.md) | What does a written byte cost, why is its slot not handed to the cache, and why does flash get 1.2 GB/s? |
| [general-parity](general-parity.md) | How can stripes have three parities, when a shard's name does not say how many there are? |
| [local-layouts](local-layouts.md) | A local copy, or parity groups: how do a writer's bytes stay on its node? |
| [shard-cache](shard-cache.md) | Why did parity groups go, and why is the local copy only a cache? |
| [full-wire](full-wire.md) | Where does a stripe wait, and when does `auto` cache it? |
| [shards-lost-before-the-commit](shards-lost-before-the-commit.md) | What if a holder loses a shard while its transaction is open? |
| [format-2](format-2.md) | What becomes of a pool that 0.1 wrote? |
| [upgrades](upgrades.md) | How does a pool change its format with no old rules kept, and no commit lost? |
| [compression](compression.md) | How are numeric fields made smaller, cheaply and without loss? |
| [pco](pco.md) | Should a library replace our codec? |
| [rice-coding](rice-coding.md) | Which cleverer coding also pays on real fields? |
| [fitted-filters](fitted-filters.md) | Why had fitted filters failed, and what do they save in floating point? |
| [stencil-writes](stencil-writes.md) | What is left to gain on the stencil's write side, and how soon is freed flash used again? |
| [disk-stalls](disk-stalls.md) | What does the virtual disk stall on, and what does it spend its time on? |
| [idle-processors](idle-processors.md) | Why did mapping a window wait for other processors, and do larger windows help? |
| [what-binds-k-means](what-binds-k-means.md) | What binds a sweep of compressed data from the cache, and what could a quicker decoder save? |
| [frame-index](frame-index.md) | How is a frame found, without padding and without the directory? |
| [repair-grace](repair-grace.md) | How long should repair wait for a reboot, and what does each wait risk? |
| [repair-rates](repair-rates.md) | How near are repair and drains to the limit of the wire? |
| [repair-share](repair-share.md) | How does repair get a fifth of a bandwidth that nobody knows, and how fast should the scrub read? |
| [false-alarms](false-alarms.md) | How does `status` tell a loaded pool from slow or silent nodes, and find a cut link? Also KN48. |
| [repair-pacing](repair-pacing.md) | How little can a drain copy, and how does repair yield to programs? |
| [stable-copysets](stable-copysets.md) | How do copysets stay few through drains, repairs and new nodes? |
| [wide-stripes](wide-stripes.md) | Is 12+3 better than 6+2, where there are fifteen failure domains? |
| [placement](placement.md) | Where do shards go, so that storms spread and few triple losses matter? |
| [storm](storm.md) | What happens when 1,000 writers end at once? |
| [storm-tails](storm-tails.md) | Why was a storm uneven, and why were its slowest end calls long? |
| [notebook-beside-a-sweep](notebook-beside-a-sweep.md) | How do small updates stay quick beside a sweep, on a shared disk? |
| [flash-turns](flash-turns.md) | Why did writers starve near full flash, and how do they take turns? |
| [short-of-flash](short-of-flash.md) | Is a slow disk still worth going round when flash is short? |
| [in-flight-budgets](in-flight-budgets.md) | Why six budgets of bytes in flight, and not three? |
| [hot-reads](hot-reads.md) | How do all nodes read one fresh range? |
| [network](network.md) | How do nodes prove the key, share sockets, and tell busy from frozen? |

## Memory and views

- [One gate on the heap, and totals behind every share](one-gate-on-the-heap.md)
| Entry | The question |
|---|---|
| [view-mechanism](view-mechanism.md) | How does a flat view get and lose its blocks, without privilege? |
| [views-and-the-process](views-and-the-process.md) | How does a view stay right beside RDMA, `closerange` and `fork`? |
| [absent-readers](absent-readers.md) | Which versions are kept for an absent node, until when, and why are they not repaired? |
| [restarts-under-programs](restarts-under-programs.md) | How do views, spills and batches outlive their node's process? |
| [fork-copy-on-write](fork-copy-on-write.md) | How does a forked child keep bytes that its parent overwrites and never commits? |
| [system-calls-on-views](system-calls-on-views.md) | How can a view be handed to anything, and any allocation spill? |
| [mpi-on-views](mpi-on-views.md) | How is every MPI call made right on a view? |
| [mpi-datatypes](mpi-datatypes.md) | Which datatypes may MPI be given for a copy of a view? |
| [any-order](any-order.md) | How does a view serve a walk along time, or random points, without a cliff? |
| [many-threads](many-threads.md) | How does one pager keep up with many threads, on a large node and on a small one? |
| [paging-floor](paging-floor.md) | How does one predictor serve any nest of loops, and never do much worse than none? |
| [paging-credit](paging-credit.md) | How can a pager that sees no hits bound what its guesses cost? |
| [open-compaction](open-compaction.md) | What keeps a transaction that overwrites itself from filling the flash? |
| [view-window](view-window.md) | Which blocks does a view keep mapped? |
| [huge-pages](huge-pages.md) | How do views get huge pages, few mappings and plain memory's rate, with blocks of 1 MiB? |
| [huge-page-costs](huge-page-costs.md) | Why did huge pages slow some sweeps, and where else do they pay? |
| [full-cache-reads](full-cache-reads.md) | Why did cold reads cost more once the cache was full? |
| [granted-growth](granted-growth.md) | How do writers start on a full cache without racing the governor? |
| [real-machines](real-machines.md) | What killed jobs under Slurm's limits, `hidepid` and strict overcommit? |
| [memory-budget](memory-budget.md) | How do a node and its programs share one cap? |
| [read-path](read-path.md) | How does a block get from flash to a program with the least work? Why was one sweep slow? |
| [reads-in-place](reads-in-place.md) | Which copies does a cold read need? Why is there one cache on flash? Where do a stand-in's hits go? |
| [passing-blocks](passing-blocks.md) | How does a sweep of compressed data get huge pages and deep read-ahead on a small node? |
| [resident-size](resident-size.md) | How does a program that is killed by its resident size sweep a larger cache? |
| [eviction](eviction.md) | What is evicted, when LRU hits nothing? |
| [random-reads](random-reads.md) | What should the cache keep when reads come in no order? |
| [pooled-memory](pooled-memory.md) | How does a job use the memory of idle nodes? |
| [numpy-temporaries](numpy-temporaries.md) | Where does `x.std()` put its temporary? |
| [heap-claims](heap-claims.md) | How is nothing spilled of a program that fits, and nothing killed that does not? |

## Tools

| Entry | The question |
|---|---|
| [model-output](model-output.md) | Which wrong values did import and export give for the real output of models? |
| [quick-answers](quick-answers.md) | How does a mistake show in minutes, and a known issue fail in only one way? |
| [audit-0.3](audit-0.3.md) | What did an independent search for wrong answers find before 0.3, and what did it not reach? |
| [datasets](datasets.md) | How do netCDF, Zarr and xarray map onto arrays? |
| [swapping-around-tiles](swapping-around-tiles.md) | What does an archiving move of a chunk that is written meanwhile? |
| [archiving](archiving.md) | How do cold arrays leave the flash, and when may their store be deleted? |
| [last-copies](last-copies.md) | What guards a file or a store that is the only copy? |
| [external-extents](external-extents.md) | How are netCDF and Zarr files read where they lie? |
| [s3](s3.md) | How do nodes and commands read and write S3? |
| [files-as-boxes](files-as-boxes.md) | How does import take tiles, files for each variable, ensembles and restarts? |
| [joining-files](joining-files.md) | How are thousands of files loaded as one dataset, by many processes? |
| [read-back-rule](read-back-rule.md) | What makes a join or an append right, whatever the files' encodings? |
| [housekeeping](housekeeping.md) | How do dates, shortening, restoring and backups work, and who frees a dead import? |
| [restoring-groups](restoring-groups.md) | What does a restore do to a group, and how do 80,000 arrays come back in one log entry? |
| [small-files](small-files.md) | Why were many small files slow to import, and a Zarr export slow to write? |
| [ordinary-programs](ordinary-programs.md) | Do programs that we did not write run unchanged, and how fast? |
| [fancy-indexing](fancy-indexing.md) | How can points in no order cost less than a round trip each, and what does one cost? |
| [fill-value](fill-value.md) | How does the map tell unwritten bytes from written zeros? |
| [one-mapping](one-mapping.md) | How does a spill keep a program's protections and drops, whoever makes the call? |
| [write-views-start-as-fill](write-views-start-as-fill.md) | How is what a program leaves untouched committed as the fill value, at any size? |
| [xarray-writes](xarray-writes.md) | How do we stop finding wrong values in the conversions for xarray? |
| [stand-ins-and-status](stand-ins-and-status.md) | How do `up` and `status` avoid hopeful answers? |
| [drains-and-programs](drains-and-programs.md) | Which programs does a drain wait for, and which may go on writing? |
| [cgroup-v2](cgroup-v2.md) | How does an ordinary user get capped stand-ins under systemd, and how is that tested? |
| [slurm](slurm.md) | What did the Slurm files do under a real Slurm? |
| [job-reports](job-reports.md) | How does a user learn what a job cost, and an operator whose lock it is? |
| [key-rotation](key-rotation.md) | How does the key change while the pool runs? |
| [release-0.3](release-0.3.md) | Does 0.3 install, upgrade and run as its documents say? |
| [wheel-and-site](wheel-and-site.md) | How is saltpan installed, and where is it read about? |

## Checking

| Entry | The question |
|---|---|
| [tests-changed-for-the-rules](tests-changed-for-the-rules.md) | Are the tests that changed for the rules as strict as before? |
| [one-clock-for-a-record](one-clock-for-a-record.md) | How is a record from separate machines ordered, whatever their clocks say? |
| [simulation](simulation.md) | How does a whole pool run in one thread, from a seed? |
| [simulation-bugs](simulation-bugs.md) | What did that find? |
| [leads-on-drives-and-restarts](leads-on-drives-and-restarts.md) | What became of four leads on drives, and of a clean restart on full flash? |
| [model-checking](model-checking.md) | Does every order of a commit, a repair and two losses keep the promises? |
| [status-behind-waiting-lookups](status-behind-waiting-lookups.md) | Why did `status` not name the `resume` that a busy pool waited for? |
| [tracing-deaths](tracing-deaths.md) | Why did programs die of SIGBUS after a pause, and how does the record checker tell? |
| [history-checker](history-checker.md) | How are real processes held to the promises, with a small record? |
| [names-and-cycles](names-and-cycles.md) | Which names changed, which import cycles are left, and where do tests lie? |
| [checking-crossing-writes](checking-crossing-writes.md) | Do overlays, assignments, truncation and restoring keep the promises while nodes fail? |
| [checking-0.2](checking-0.2.md) | What did the hours of faults and 50,000 new seeds find in the finished code? |
| [hostile-user-fuzzer](hostile-user-fuzzer.md) | How do we look for valid calls by which one user harms another? |
| [snapshots-and-names](snapshots-and-names.md) | How did a snapshot show a state that never existed? |
| [sharing-bytes](sharing-bytes.md) | Who may clone an array, and who pays for what clones share? |
| [trials-of-0.2](trials-of-0.2.md) | What did fresh testers find, and which rules were wrong? |
| [trial-of-groups](trial-of-groups.md) | Could a fresh tester make groups, restores, delayed writes or exports lose, mislabel or leak data? |
| [audit](audit.md) | What did a stranger find by reading it all, and by using it? |
| [last-reading](last-reading.md) | What did one more reading and trial find, after every checker had passed? |
| [quick-ci](quick-ci.md) | How is every test run in twenty minutes? |
| [tests-changed-for-the-rules](tests-changed-for-the-rules.md) | Are the tests that the new rules changed as strict as before? |
| [less-source](less-source.md) | What can be removed, and what makes CI slow? |
| [search-trial](search-trial.md) | Can a newcomer find ten mechanisms by searching for their usual names? |
| [release-0.4](release-0.4.md) | Do old pools, old programs, the packages and a rolling upgrade work for an operator? |

## Measuring

| Entry | The question |
|---|---|
| [results-0.1](results-0.1.md), [results-0.2](results-0.2.md), [results-0.3](results-0.3.md), [changes-in-0.2](changes-in-0.2.md) | What did each release measure, and what changed between them? |
| [results-before-0.4](results-before-0.4.md) | What was measured at earlier commits, and not again for 0.4? |
| [short-manual](short-manual.md) | Where did two thirds of the manual go? |
| [campaign](campaign.md) | How does the main job get exact answers on any number of ranks? |
| [site-day](site-day.md) | How is a day of forty users and four faults run and checked, and what did it find? |
| [baseline](baseline.md) | What did the first complete version take? |
| [where-the-time-goes](where-the-time-goes.md) | How far is the campaign from the hardware's limit, on 8 nodes and on 495, and what does it wait for? |
| [bottlenecks](bottlenecks.md) | What held the campaign back, and in which order did it fall? |
| [scaling](scaling.md) | Does the campaign slow down from 8 nodes to 512? |
| [separate-machines-0.3](separate-machines-0.3.md) | Does a sweep fill the wire, and do 32,768 ranks on 512 nodes commit within 2 s? |
| [separate-machines-0.4](separate-machines-0.4.md) | Power cuts on format 10, and the site's ranks, lookups and storm on 512 nodes |
| [slower-on-512-nodes](slower-on-512-nodes.md) | Why were lookups, commits and the storm slower on 512 nodes than before? |
| [packages](packages.md) | How are the `.deb` and the `.rpm` built? |
| [yardsticks](yardsticks.md) | How were the peers made as fast as they can be, and how far are they and the hardware's limit from 0.2? |
| [scale-model](scale-model.md) | How does a job of 1,000 ranks and a million stripes run on one machine? |

Older entries keep the words of their day; the [glossary](glossary.md) has the present ones.

## Bugs

One file for each: how it showed, its cause, the fix, what that cost, and its tests.

| Bug | What happened |
|---|---|
| [BRK1](bug-BRK1-a-hung-archive-stalled-other-users.md) | While S3 hung, three users' reads stalled the other users of their node |
| [LIM5](bug-LIM5-remembered-answers-killed-the-voters.md) | On 200 small nodes, remembered answers got every voter killed, at every start |
| [LIM10](bug-LIM10-once-fragmented-arrays-leaked.md) | Every array that was once fragmented kept memory on each voter |
| [MEM2](bug-MEM2-many-users-commands-killed-the-leader.md) | Sixteen users' large commands got the leader killed |
| [DRC1](bug-DRC1-readers-of-tiles-killed-their-node.md) | Readers of a tiled field's levels got their node killed |
| [DRC3](bug-DRC3-readers-of-a-snapshot-killed-their-node.md) | Open ranges of a snapshot each kept a copy of its map |
| [LIM8](bug-LIM8-views-of-an-old-version-killed-the-node.md) | 190 kept views of an old version killed their node |
| [MEM3](bug-MEM3-views-of-two-arrays-killed-the-node.md) | Kept views of two fragmented arrays, opened in turn, killed the node |
| [DSK2](bug-DSK2-a-points-series-killed-its-node.md) | One read of a point's series got its node killed |
| [LIM7](bug-LIM7-strided-writes-that-ended-together.md) | Strided writes that ended together killed the node |
| [LIM6](bug-LIM6-many-users-sweeps-killed-the-node.md) | Forty users who swept an array on one node got it killed |
| [LIM9](bug-LIM9-many-users-plans-killed-the-node.md) | Forty users who read a fragmented array got their node killed |
| [MEM1](bug-MEM1-readers-of-one-chunk-killed-its-home.md) | 24 nodes that read one chunk in place got its home killed |
| [TIR2](bug-TIR2-tiny-chunks-filled-the-nodes.md) | A million tiny chunks in place filled their nodes' memory |
| [TIR12](bug-TIR12-a-hung-archive-came-back.md) | Nodes were killed when a hung folder archive came back |
| [GRD4](bug-GRD4-long-zstd-frames-killed-nodes.md) | Zstd chunks that were longer than their metadata said got nodes killed |
| [CL1](bug-CL1-unsent-bytes.md) | A transaction that went over its views again could never commit |
| [CL2](bug-CL2-doomed-writers.md) | A writer that could not commit died of SIGBUS |
| [RKD1](bug-RKD1-dead-holder-counted.md) | A commit was confirmed with a dead holder, and two later losses destroyed it |
| [RKD3](bug-RKD3-batch-confirmed-unprotected.md) | A batch was confirmed 20 s after a holder died |
| [BRK4](bug-BRK4-a-paused-holder-failed-a-write.md) | A holder that paused for a second failed a write with `NoSpace` |
| [RKD2](bug-RKD2-one-old-disk.md) | One old disk beside two empty ones hid a commit |
| [OPT3-OPT7](bug-OPT3-OPT7-votes-never-replaced.md) | Dead directory-only voters were never replaced, and two losses could destroy the pool |
| [OPT10](bug-OPT10-two-racks.md) | `hold` let one rack of two be switched off, and its data could not be read |
| [OPT5](bug-OPT5-full-domain.md) | `status` said `healthy` while a full failure domain refused all writes |
| [OPT2-SIB5](bug-OPT2-SIB5-schedule-deletes-last-copy.md) | A schedule deleted the last snapshot that could be read |
| [SHR1](bug-SHR1-schedule-follows-a-move.md) | A stranger's move made a schedule delete its snapshots |
| [OPT8](bug-OPT8-damaged-store-not-counted.md) | `status` stayed `healthy` after reads had found archived bytes lost |
| [OPT1-OPT4](bug-OPT1-OPT4-backup-of-all.md) | An archive that was away, or one user's clones, cost others their backup |
| [DSK3](bug-DSK3-drive-never-healed.md) | A drive's passing errors left data lost until a restart |
| [OPT9](bug-OPT9-renumber-as-root.md) | `renumber` as root kept every node down |
| [K109](bug-K109-purge-after-a-vast-restore.md) | A purge after a vast restore took another array out of snapshots |
| [K111](bug-K111-overwritten-log.md) | A copy over a voter's log went unseen until the next start |
| [K105](bug-K105-fences-in-memory.md) | Two restarts let a clone's original back into a quorum |
| [CL4](bug-CL4-fork-beside-threads.md) | A child that was forked beside a running thread read old bytes |
| [CL5](bug-CL5-one-failed-view-at-a-fork.md) | After one failed write, forked workers lost every view |
| [CL6](bug-CL6-retry-meets-its-own-lock.md) | A retry after a failed end call raised `Deadlock` |
| [CL7](bug-CL7-read-with-a-step.md) | One thread's `a[:, ::2]` got the program or the node killed |
| [CL8](bug-CL8-handlers-in-calls.md) | A signal handler that touched a view hung if its thread was in a call |
| [CL9](bug-CL9-wrong-values-or-places.md) | Python committed wrong values, or at the wrong place |
| [CL10](bug-CL10-spills-as-ordinary-memory.md) | Spilled memory was not ordinary memory |
| [CL11](bug-CL11-the-fallback.md) | The fallback on SIGSEGV killed ordinary programs |
| [CL12](bug-CL12-errors-at-exit.md) | A C call that failed in an `atexit` handler aborted the program |
| [CL13](bug-CL13-fields-out-of-order.md) | Records with their fields out of order were refused |
| [CL14](bug-CL14-slots-after-a-socket-error.md) | A socket error at the node took the memory from under open views |
| [CL15](bug-CL15-end-call-not-admitted.md) | An end call that was not admitted kept its locks |
| [CL16](bug-CL16-appending-a-large-view.md) | Appending a large view to a file could get the program killed |
| [CL17](bug-CL17-sigbus-in-a-child.md) | A child that could not inherit a view got SIGSEGV from it |
| [CL18](bug-CL18-early-addresses.md) | A wait through an address from before connecting left a spilled array's old values |
| [CL19](bug-CL19-older-fork-handlers.md) | A fork hung if an older fork handler waited for a thread that allocated |
| [CL21](bug-CL21-code-that-stays.md) | Where MPI's code could not be changed, an early address moved the wrong bytes |
| [CL22](bug-CL22-undefined-pointers.md) | `saltpan_view` refused a Fortran pointer that was private to an OpenMP thread |
| [CL23](bug-CL23-jumps-out-of-faults.md) | A handler that jumped out of a fault had its thread's stack overwritten |
| [CL25](bug-CL25-handlers-in-malloc.md) | A signal handler that touched a view hung if its thread was in `malloc` |
| [CL26](bug-CL26-child-lacks-a-late-spill.md) | A child lacks what was spilled while an older fork handler waited (open) |
| [CL27](bug-CL27-too-large-to-pin.md) | Where MPI's code could not be changed, a receive that was too large to pin stopped the program |
| [CL28](bug-CL28-many-small-views.md) | A transaction of hundreds of small views could never commit |
| [CL29](bug-CL29-fork-of-salvaged-bytes.md) | The forked child of a doomed writer could read zeros |
| [CL32](bug-CL32-stopped-doomed-writers.md) | A doomed writer that was stopped lost its bytes |
| [CL33](bug-CL33-short-messages.md) | A short message undid what another thread had stored beyond it |
| [CL34](bug-CL34-threads-that-complete.md) | With `MPI_THREAD_MULTIPLE`, one thread's call lost another's message |
| [CL35](bug-CL35-copies-that-spilled.md) | The copy that MPI was given could itself be a spill |
| [CL36](bug-CL36-large-datagrams.md) | A datagram of over 1 MiB was split when sent from a view, and cut when received into one |
| [CL37](bug-CL37-sends-without-a-copy.md) | A send with `MSG_ZEROCOPY` sent other bytes than the view's |
| [CL38](bug-CL38-narrowed-appends.md) | C and Fortran ignored the index of an append |
| [CL39](bug-CL39-counts-past-the-end.md) | A read whose count ran past the end of a view left its tail unfilled |
| [CL40](bug-CL40-old-values-again.md) | A message that had a buffer's old values was not stored |
| [CL41](bug-CL41-shared-descriptors.md) | Readers that shared a descriptor got pieces of each other's records |
| [CL42](bug-CL42-generous-count-with-gaps.md) | A receive with gaps and a generous count got SIGSEGV |
| [CL43](bug-CL43-tiny-views-together.md) | Ranks that ended hundreds of tiny views together could not commit |
| [CL44](bug-CL44-killed-for-a-files-dirty-pages.md) | A program that wrote a large view to a file was killed for its dirty pages |
| [CL45](bug-CL45-other-dirty-pages.md) | A program can still be killed for dirty pages under cgroup v1 (open) |
| [CL46](bug-CL46-short-message-out-of-order.md) | A short message was mostly dropped by a datatype that transposes |
| [CL47](bug-CL47-mprotect-opens-zeros.md) | With faults by signal, `mprotect` showed zeros and lost stores |
| [CL48](bug-CL48-paths-and-small-results.md) | Paths and small results in spilled memory get EFAULT (partly fixed) |
| [CL51](bug-CL51-mprotect-does-not-last.md) | With userfaultfd, `mprotect` on a spill succeeded and did not last (closed by [one-mapping](one-mapping.md)) |
| [CL52](bug-CL52-cancelled-in-a-large-write.md) | To cancel a thread in a large write aborted the program |
| [CL53](bug-CL53-plain-memory-taken-for-a-span.md) | `mprotect` could take plain memory for a span |
| [CL54](bug-CL54-wild-lists.md) | A wild pointer to a list got SIGSEGV, and not EFAULT |
| [CL55](bug-CL55-stale-span-in-a-child.md) | A forked child could take plain memory for a spill that was ending |
| [CL56](bug-CL56-cancelled-in-fork-or-malloc.md) | A cancelled thread ended inside `malloc`, or aborted the program in `fork` |
| [CL57](bug-CL57-datatype-over-two-views.md) | An MPI datatype over two neighbouring views moved only the lower one |
| [CL58](bug-CL58-narrow-widens.md) | Fortran's `saltpan_narrow` could widen a range |
| [CL59](bug-CL59-receive-around-a-view.md) | A pending receive into plain variables had every commit refused |
| [CL60](bug-CL60-gather-of-tiles.md) | A gather of tiles into a view asked for a copy of 256 TiB |
| [CL61](bug-CL61-two-clients.md) | With two copies of the client, `madvise` left a spill's old bytes |
| [CL62](bug-CL62-fork-during-the-first-assignment.md) | A child that was forked during another thread's first transaction hung |
| [CL63](bug-CL63-a-view-waits-three-minutes.md) | A view waits over three minutes for holders that may yet answer |
| [CL64](bug-CL64-times-with-no-unit.md) | An array of times with no unit saved bare counts |
| [CL65](bug-CL65-send-to-nobody.md) | A send to nobody from past the end of a view got SIGSEGV |
| [CL66](bug-CL66-slow-start-of-a-receive.md) | A receive of thousands of blocks across views took seconds to start |
| [CL67](bug-CL67-types-with-large-counts.md) | CL59 was still there for mpi4py on MPICH |
| [CL68](bug-CL68-child-cannot-start-threads.md) | The forked child of a Rust program could hang when it connected |
| [CL69](bug-CL69-thread-locals-take-the-stack.md) | Large thread-local variables left the client's threads no stack |
| [CL70](bug-CL70-temporaries-on-full-flash.md) | A temporary that found no flash killed its program |
| [CL71](bug-CL71-mprotect-during-an-eviction.md) | An `mprotect` during an eviction was lost in silence (narrowed; the rest is CL51) |
| [CL72](bug-CL72-items-with-gaps-for-nobody.md) | Items with gaps that were for nobody got SIGSEGV |
| [CL73](bug-CL73-the-clients-threads.md) | The client's threads outlive `main`, and copy its thread-local variables (open) |
| [CL74](bug-CL74-forks-hold-stranded-temporaries.md) | Idle forked workers held stranded temporaries, and stopped their user's writers |
| [CL75](bug-CL75-a-file-for-each-temporary.md) | Each temporary that goes to a file takes a descriptor (open) |
| [CL76](bug-CL76-packed-short.md) | MPICH 4.0 packed a view's items short, in silence |
| [CL77](bug-CL77-pending-calls-use-up-handles.md) | Pending calls on views bring a bug of MPICH 4.0 nearer |
| [CL78](bug-CL78-records-cut-off.md) | Records that were sent from a view arrived cut off |
| [CL79](bug-CL79-child-dies-after-full-flash.md) | A forked child dies after a time of full flash (open) |
| [CL80](bug-CL80-forks-of-a-doomed-writer.md) | An idle fork of a doomed writer stops its user's writers (open) |
| [CL81](bug-CL81-counting-elements-kills-mpich.md) | Reading records into a view can kill a rank of MPICH |
| [CL82](bug-CL82-allgatherv-into-some-views.md) | A large `MPI_Allgatherv` aborts if only some ranks hold a view |
| [CL83](bug-CL83-pending-calls-spoil-one-sided-calls.md) | Pending calls on views make a one-sided call of MPICH 4.0 abort |
| [CL84](bug-CL84-short-pairs-far-from-a-view.md) | A datatype that joins a static `MPI_SHORT_INT` to a view stops its program (open) |
| [CON1](bug-CON1-disk-from-before-growth.md) | A disk from before the pool grew destroyed the directory |
| [CON2](bug-CON2-forged-log-frames.md) | A refused request's bytes could pass for frames of the log |
| [CON3](bug-CON3-unused-rebuild.md) | A rebuild that was never used replaced a later one |
| [CON4](bug-CON4-polls-that-bind.md) | The answer to a recovery poll bound nobody |
| [CON5](bug-CON5-flash-that-hangs.md) | A voter whose flash hung could stop the pool for good |
| [CON6](bug-CON6-slow-leader.md) | A slow leader kept the lead |
| [CON7](bug-CON7-log-never-compacted.md) | The log of a pool that was often restarted was never compacted |
| [CON8](bug-CON8-crawling-voter.md) | A crawling voter took the leader over its memory |
| [CON9](bug-CON9-new-addresses.md) | A pool whose machines all had new addresses did not restart |
| [CON10](bug-CON10-two-leaders-in-one-term.md) | Two recovery polls could lead to two leaders in one term |
| [CON12](bug-CON12-read-before-the-fourth-record.md) | A commit was read before its fourth record, and then undone |
| [CON13](bug-CON13-flash-that-fails.md) | A voter whose flash failed passed for one with an empty disk |
| [CON14](bug-CON14-polls-in-turn.md) | Voters that lagged could hold recovery polls in turn for ever |
| [CON16](bug-CON16-garbage-before-the-fourth-record.md) | Shards were deleted for a change that was then undone |
| [CON17](bug-CON17-snapshot-over-a-slow-link.md) | A snapshot never got through a slow link |
| [CON18](bug-CON18-heartbeats-name-every-pin.md) | Idle views held up everyone's commits |
| [CON19](bug-CON19-drain-that-may-be-logged.md) | A drain that had failed took effect |
| [DIR1](bug-DIR1-snapshot-goes-under-a-view.md) | Deleting, purging or closing a snapshot killed a reader that had just begun on it |
| [DIR4](bug-DIR4-overlay-that-cannot-be-merged.md) | An overlay that could not be merged made its array unwritable |
| [DIR6](bug-DIR6-part-starved-by-overlays.md) | A part was refused while others committed tiles to the same array |
| [DIR7](bug-DIR7-cycles-through-batches.md) | Two kinds of lock cycle through a batch waited for ever |
| [DIR8](bug-DIR8-update-and-append.md) | `update` was not serializable against an append |
| [DIR9](bug-DIR9-look-during-publishing.md) | A look for a change missed a commit that had returned |
| [DIR10](bug-DIR10-lost-bytes-under-an-overlay.md) | A snapshot raised `RangeLost` for bytes that it hides |
| [DIR11](bug-DIR11-among-lost-tiles.md) | Bytes among very many lost tiles could not be read |
| [DIR12](bug-DIR12-steps-over-lost-tiles.md) | A range that stepped over very many lost tiles could not be read |
| [DIR13](bug-DIR13-update-beside-an-append.md) | An update in place and an append had no serial order |
| [DIR14](bug-DIR14-batch-under-an-overlay.md) | An overlay that could not be merged stopped batches and crossing writes |
| [DIR15](bug-DIR15-compaction-of-staged-bytes.md) | Staged bytes were rewritten for nothing |
| [DIR16](bug-DIR16-three-layers.md) | A part could not update both staged bytes and those of an overlay |
| [DIR17](bug-DIR17-a-part-without-its-batch.md) | A part could see an array without its batch's writes |
| [DIR18](bug-DIR18-a-late-repeat.md) | A late repeat was told a later version than its own |
| [DIR19](bug-DIR19-a-late-heartbeat.md) | A late heartbeat took an old version from under a view |
| [DIR20](bug-DIR20-a-parts-late-repeat.md) | A part that had been overwritten could seem to have won |
| [DIR21](bug-DIR21-batch-with-two-lengths.md) | A batch committed although its parts had seen two lengths |
| [DIR22](bug-DIR22-part-reads-a-changed-array.md) | A part could not read what the batch's version had |
| [DIR23](bug-DIR23-collected-under-a-reader.md) | An open reader got the fill value for committed bytes |
| [DIR24](bug-DIR24-batch-forgets-its-rows.md) | A batch that asked late was told that it had appended nothing |
| [DIR25](bug-DIR25-published-after-the-lease.md) | A view lost its bytes if its commit was published after its node's lease had ended |
| [DIR26](bug-DIR26-release-for-a-quota.md) | A silent node's versions were given up for a commit that was over its quota |
| [DIR27](bug-DIR27-release-of-too-little-memory.md) | A silent node's versions were given up for too little of the directory's memory |
| [DIR28](bug-DIR28-a-record-that-landed-unanswered.md) | A view lost its bytes if a record of its end call landed unanswered |
| [DIR29](bug-DIR29-release-for-a-doomed-restore.md) | A silent node's versions were given up for a restore that its quota then refused |
| [DIR30](bug-DIR30-unknown-outcome-for-no-room.md) | A change to the catalog that waited in vain for room raised `OutcomeUnknown` |
| [DIR31](bug-DIR31-too-few-lookups.md) | On a busy machine a node can miss its share of the promised lookups (open) |
| [DIR32](bug-DIR32-release-for-a-very-long-split.md) | A silent node's versions were given up for a split that was far too long |
| [DIR33](bug-DIR33-release-for-a-staged-write.md) | A copy in very many pieces gets a release in vain (open, as a part of K20) |
| [DIR40](bug-DIR40-parts-pass-one-by-one.md) | A transaction that waits for a batch holds up each of its parts for twice as long as the last |
| [DS1](bug-DS1-torn-listings.md) | A dataset was listed with variables missing |
| [DS2](bug-DS2-replaced-array-confirms-writes.md) | A replaced array went on confirming writes |
| [DS3](bug-DS3-outcome-of-a-hidden-step.md) | `outcome` said "committed" of a write that was never made |
| [DS4](bug-DS4-unchanged-after-the-commit.md) | An append said that nothing had changed, after its rows were committed |
| [DS5](bug-DS5-rewrite-deletes-another-dataset.md) | A rewriting append deleted another dataset |
| [DS6](bug-DS6-attribute-lost-in-a-rewrite.md) | An attribute that was saved during a rewriting append was lost |
| [DS8](bug-DS8-appends-made-twice.md) | Appends were made twice |
| [DS9](bug-DS9-append-without-its-lock.md) | An append that had lost its lock committed |
| [DS10](bug-DS10-export-destroys-files.md) | An export destroyed files |
| [DS11](bug-DS11-export-never-synced.md) | An export never synced, and deleted the good copy first |
| [DS12](bug-DS12-empty-names.md) | An empty name destroyed data |
| [DS13](bug-DS13-positions-wrap-round.md) | Positions beyond the end wrapped round |
| [DS14](bug-DS14-writes-relabel-data.md) | A write with other coordinates relabelled stored data |
| [DS15](bug-DS15-import-on-threads.md) | Dask workers with threads crashed in an import |
| [DS16](bug-DS16-delayed-writes-hang.md) | More delayed writes than Dask has threads hung |
| [DS17](bug-DS17-helper-imports-nothing.md) | A task with files of its own imported nothing, and succeeded |
| [DS18](bug-DS18-imports-silently-wrong.md) | Imports that were silently wrong or incomplete |
| [DS19](bug-DS19-writes-not-atomic.md) | Dataset writes were not atomic, or crossed |
| [DS20](bug-DS20-late-dask-task.md) | A Dask task that was given up overwrote later commits |
| [DS21](bug-DS21-manifest-unchecked.md) | A flipped bit in a backup's manifest restored other values |
| [DS23](bug-DS23-part-leaves-its-batch.md) | A part of a batch left it when joined with another range |
| [DS24](bug-DS24-group-attributes-deleted.md) | Deleting a variable deleted other groups' attributes |
| [DS25](bug-DS25-template-reads-as-zero.md) | A template of an imported variable read as values |
| [DS26](bug-DS26-zarr-export-on-a-full-disk.md) | A Zarr export onto a full disk hid its error, and left its folder |
| [DS27](bug-DS27-export-killed-between-renames.md) | An export that was killed between its renames hid the old store |
| [DS28](bug-DS28-a-file-called-founding.md) | `up --nodes` deleted things beside a file called `founding` |
| [DS29](bug-DS29-groups-taken-for-one.md) | `open_groups` took two variables for one |
| [DS30](bug-DS30-restore-garbles-names.md) | A restore under another name garbled the names |
| [DS31](bug-DS31-restore-relabels.md) | A restore gave a newer variable the old coordinates |
| [DS32](bug-DS32-delayed-write-after-truncation.md) | A delayed write landed on other times |
| [DS33](bug-DS33-delayed-write-computed-again.md) | A delayed write that was computed again reverted later commits |
| [DS34](bug-DS34-checked-and-then-by-name.md) | Changes checked an array, and then acted on its name |
| [DS35](bug-DS35-commands-half-done.md) | `rm`, `chmod` and `chown` stopped halfway, with an error that meant "unchanged" |
| [DS36](bug-DS36-not-found-for-a-hidden-name.md) | A restore whose node lost its lease raised `NotFound` for a hidden name |
| [DS37](bug-DS37-a-moved-variable-brought-its-attributes.md) | A variable that was moved in gave a dataset another's global attributes |
| [DS38](bug-DS38-broken-links-in-a-store.md) | A broken link in a Zarr store was imported as unwritten |
| [DS39](bug-DS39-colleague-of-a-closed-dataset.md) | A colleague's variable left the dataset when that was made read-only |
| [DS40](bug-DS40-receipt-expires.md) | A delayed write was made again after a day |
| [DS41](bug-DS41-import-killed-as-it-ends.md) | An appending import that was killed as it ended appended again |
| [DS42](bug-DS42-long-runs-of-zeros.md) | A region relabelled a long run of zeros |
| [DS43](bug-DS43-batch-reads-a-hidden-version.md) | A batch read an array as it was while it was still being filled |
| [DS44](bug-DS44-named-version-of-a-hidden-array.md) | A read at a named version saw an unfilled array |
| [DS45](bug-DS45-colleagues-plain-array.md) | An array that a colleague created was left out of a shared dataset |
| [DS46](bug-DS46-colleagues-c-array.md) | An array from a colleague's C, Fortran or Rust program was left out of a shared dataset |
| [DS47](bug-DS47-colleague-with-no-note.md) | A colleague's array with no note was left out of a shared dataset (closed by [groups](datasets-as-groups.md)) |
| [DS48](bug-DS48-labels-change-before-the-commit.md) | Values landed at labels that another write had changed |
| [DS49](bug-DS49-two-first-writers.md) | Of two writers that began a dataset, one got `AlreadyExists` |
| [DS50](bug-DS50-tree-relabels-groups.md) | A tree relabelled the groups that it left out |
| [DS51](bug-DS51-inherited-labels.md) | A write to a group ignored the labels that it inherits |
| [DS52](bug-DS52-tile-relabels-its-neighbours.md) | A tile relabelled the tiles beside it |
| [DS53](bug-DS53-export-killed-for-dirty-pages.md) | An export was killed for its own dirty pages |
| [DS54](bug-DS54-partly-encoded-values.md) | Partly encoded values were stored as others |
| [DS55](bug-DS55-one-declaration-in-two-threads.md) | A thread committed another's transaction in place of its own |
| [DS56](bug-DS56-fill-value-that-does-not-fit.md) | An export masked valid values |
| [DS57](bug-DS57-exported-dates.md) | A netCDF export gave other dates |
| [DS58](bug-DS58-fields-by-position.md) | An append swapped the fields of records |
| [DS59](bug-DS59-delayed-append-of-a-reused-dataset.md) | Delayed appends all wrote the last step |
| [DS60](bug-DS60-rounded-by-a-leftover-encoding.md) | Results were rounded by a leftover encoding |
| [DS61](bug-DS61-delayed-appends-shuffled.md) | Delayed appends landed in any order |
| [DS62](bug-DS62-restore-needs-twice-the-quota.md) | A user past half their quota could not restore a snapshot |
| [DS63](bug-DS63-file-still-being-written.md) | An import took a file that was still being written |
| [DS64](bug-DS64-chunks-left-out.md) | A Zarr export left out chunks that had no default |
| [DS65](bug-DS65-restored-under-other-labels.md) | A restored variable got newer labels |
| [DS66](bug-DS66-leftover-index.md) | A leftover index relabelled a dataset |
| [DS67](bug-DS67-old-values-at-new-labels.md) | A delayed write showed old values at new labels |
| [DS68](bug-DS68-dump-to-store.md) | `dump_to_store` checked no labels |
| [DS69](bug-DS69-five-rare-datasets.md) | Five rare datasets were stored wrongly |
| [DS70](bug-DS70-command-on-another-pool.md) | A command changed another pool than it named |
| [DS71](bug-DS71-restore-of-lost-bytes.md) | A restore replaced a sound array with a lost one |
| [DS72](bug-DS72-truncate-of-a-groups-own-time.md) | `truncate` cut a group's own dimension |
| [DS73](bug-DS73-a-groups-own-index.md) | A tree ignored a stored group's own index |
| [DS75](bug-DS75-own-batch-not-found.md) | A Dask write raised `NotFound` for its own batch |
| [DS76](bug-DS76-late-task-of-dask-array-store.md) | A task of `dask.array.store` overwrote later commits |
| [DS77](bug-DS77-lone-array-moved.md) | An append moved a lone array |
| [DS78](bug-DS78-loaded-append-went-first.md) | A delayed append of loaded values went first |
| [DS79](bug-DS79-undecoded-bounds-refused.md) | Undecoded time bounds were refused |
| [DS80](bug-DS80-restored-under-labels-of-another-length.md) | A variable was restored under other labels of another length |
| [DS81](bug-DS81-relative-pool-under-exec.md) | A program lost a pool that was named by a relative path |
| [DS82](bug-DS82-colleague-who-left-later.md) | A snapshot or a backup lost a colleague's variable to what they did later |
| [DS83](bug-DS83-appends-submitted-one-by-one.md) | Delayed appends that were submitted one by one were refused |
| [DS84](bug-DS84-append-ahead-of-a-delayed-one.md) | A delayed append landed behind a later one that was made at once |
| [DS85](bug-DS85-import-hangs-at-exit.md) | An import hung after one of its processes was killed |
| [DS86](bug-DS86-append-along-another-dimension.md) | An append along another dimension had a delayed one refused |
| [DS87](bug-DS87-delayed-appends-kept-connections.md) | Each dataset with a delayed append kept a connection |
| [DS88](bug-DS88-restored-labels-of-another-length.md) | A newer variable got restored labels of another length |
| [DS89](bug-DS89-lost-scratch-stops-a-restore.md) | One lost node stopped the restore of a snapshot that had a scratch array |
| [DS90](bug-DS90-lost-scratch-stops-a-colleague.md) | A lost scratch array still stopped a colleague's restore |
| [DS91](bug-DS91-restored-under-inherited-labels.md) | A restored group got the newer labels of a group above it |
| [DS92](bug-DS92-late-transaction-of-a-task.md) | A task that was given up overwrote later commits by any way but an assignment |
| [DS93](bug-DS93-exported-nat.md) | A netCDF export turned NaT into a number |
| [DS94](bug-DS94-cleared-attributes.md) | `attrs.clear()` deleted the axes' names and the dataset's attributes |
| [DS95](bug-DS95-fill-values-fill-a-backup.md) | Any user could stop a backup with unwritten fill values |
| [DS96](bug-DS96-appends-as-arguments.md) | Delayed appends that were another call's arguments were refused |
| [DS97](bug-DS97-restore-of-very-many-arrays.md) | Very many arrays cannot be restored at once (closed by [restores on groups](restoring-groups.md)) |
| [DS98](bug-DS98-every-worker-closes.md) | Every Dask worker closed when their nodes restarted together |
| [DS99](bug-DS99-restored-variable-reverts-attributes.md) | Restoring one variable took its dataset's attributes back (closed by [restores on groups](restoring-groups.md)) |
| [DS100](bug-DS100-recode-changes-default-fills.md) | A recode changed stored numbers that equal netCDF's default fill |
| [DS101](bug-DS101-silent-gaps-in-transfers.md) | Five rare ways in which an export, a restore or an import was short or wrong in silence |
| [DS102](bug-DS102-exported-time-of-zero.md) | A netCDF export turned a time of zero into a missing value |
| [DS103](bug-DS103-restore-with-long-names.md) | A restore that was too large failed at its end, with advice that did not apply |
| [DS104](bug-DS104-restore-takes-a-strays-attributes.md) | A restored dataset took the attributes of a stray variable |
| [DS105](bug-DS105-persisted-appends-raise.md) | A graph with two persisted appends raised `TypeError` |
| [DS106](bug-DS106-recode-guesses-at-a-default-fill.md) | A recode changed a number that a program had stored in an imported variable |
| [DS107](bug-DS107-new-worker-on-a-dead-node.md) | A new Dask worker whose node was down hung the computation |
| [DS108](bug-DS108-restore-that-adds-nothing.md) | A restore that added nothing was refused for the quota |
| [DS109](bug-DS109-scattered-bytes-fill-a-backups-disk.md) | Any user could stop a backup with a few scattered bytes |
| [DS110](bug-DS110-lost-array-stops-a-backup.md) | An operator's lost array stopped the backup of all |
| [DS111](bug-DS111-nested-helpers-of-a-late-task.md) | A task that was given up still wrote through nested helpers, and to attributes |
| [DS112](bug-DS112-append-without-a-coordinate.md) | An append with `--drop` was refused if the dataset had bounds without their coordinate |
| [DS113](bug-DS113-restore-of-a-dataset-that-shrank.md) | An overwritten dataset that had also shrunk could not be restored |
| [DS114](bug-DS114-backup-without-overwrite-takes-a-strays-attributes.md) | A backup that replaced nothing took a stray variable's attributes |
| [DS115](bug-DS115-exiting-childs-threads-cannot-write.md) | A thread of a Dask task's child could not write while the child waited for it |
| [DS116](bug-DS116-one-variables-snapshot-erases-attributes.md) | A snapshot of one variable erased its dataset's newer attributes |
| [DS117](bug-DS117-restore-without-overwrite-erases-attributes.md) | A restore without `--overwrite` erased a dataset's attributes |
| [DS118](bug-DS118-named-restore-erases-attributes.md) | A backup of one variable erased its dataset's newer attributes |
| [DS119](bug-DS119-exiting-child-over-websockets.md) | DS115 remained where Dask's scheduler is reached by `ws://` |
| [DS120](bug-DS120-stranger-changes-a-backups-error.md) | A stranger's array changed how a backup of lost bytes failed |
| [DS121](bug-DS121-copied-attributes.md) | Copying a variable's attributes replaced its dataset's, and renamed its axes (closed by [groups](datasets-as-groups.md)) |
| [DS122](bug-DS122-tasks-stay-on-a-dead-node.md) | A delayed write failed on a worker whose node had died (partly open) |
| [DS123](bug-DS123-persist-lets-the-version-go.md) | A persisted dataset let its version go (partly open) |
| [DS124](bug-DS124-only-variable-erases-attributes.md) | Restoring a group's only variable erased its newer attributes |
| [DS125](bug-DS125-restore-before-the-snapshot-is-charged.md) | A restore was refused while its snapshot paid for only a part |
| [DS126](bug-DS126-late-task-deletes.md) | A task that was given up still deleted, truncated and renamed ([closed since](late-tasks.md)) |
| [DS127](bug-DS127-added-variable-lists-no-coordinates.md) | An added variable lost its `coordinates`, and a restore relabelled it |
| [DS128](bug-DS128-restored-coordinate-hides-an-inherited-one.md) | A restored coordinate hid one that a newer variable inherited |
| [DS129](bug-DS129-late-chunk-of-a-failed-write.md) | A late chunk of a delayed write that had failed overwrote later commits |
| [DS130](bug-DS130-outage-during-a-backup.md) | A short outage made a backup leave out another user's array |
| [DS131](bug-DS131-given-away-since-the-backup.md) | A variable from a backup brings old attributes to a dataset that was given away (closed by [restores on groups](restoring-groups.md)) |
| [DS132](bug-DS132-restored-variable-of-another-owner.md) | A restored variable reverted the attributes of a dataset with other owners (closed by [restores on groups](restoring-groups.md)) |
| [DS133](bug-DS133-deleted-coordinate-refused.md) | A subgroup's deleted coordinate could not be restored (closed by [restores on groups](restoring-groups.md)) |
| [DS134](bug-DS134-converted-array-by-array.md) | A dataset that was converted array by array lost its attributes |
| [DS135](bug-DS135-partly-listed-coordinates.md) | A restore relabelled a variable that listed only some coordinates |
| [DS136](bug-DS136-slow-chunk-of-a-failed-write.md) | A slow chunk of a delayed write that had failed overwrote later commits |
| [DS137](bug-DS137-many-versions-in-one-graph.md) | A graph over many datasets held a Dask client's event loop up |
| [DS138](bug-DS138-refusal-names-a-hidden-array.md) | A refused dataset write told its user to create a hidden array |
| [DS139](bug-DS139-copy-speaks-for-its-group.md) | A new array that copied a variable's attributes replaced its group's (closed by [groups](datasets-as-groups.md)) |
| [DS140](bug-DS140-given-away-since-the-snapshot.md) | A variable from a snapshot brings old attributes to another user's dataset (closed by [restores on groups](restoring-groups.md)) |
| [DS141](bug-DS141-others-variables-relabelled.md) | A restored coordinate relabelled an operator's, a guest's or an unreadable newer variable |
| [DS142](bug-DS142-delayed-writes-with-old-dask.md) | Delayed writes failed with the oldest versions of Dask that are allowed |
| [DS143](bug-DS143-delayed-overwrites-held-in-memory.md) | A delayed write over written ranges held whole variables in its workers |
| [DS144](bug-DS144-variable-closed-before-its-deletion.md) | A variable that was closed before its deletion brings a colleague old attributes (closed by [restores on groups](restoring-groups.md)) |
| [DS145](bug-DS145-variable-for-a-bare-group.md) | One variable brings old attributes to an imported group that has no arrays (closed by [restores on groups](restoring-groups.md)) |
| [DS146](bug-DS146-root-that-was-never-written.md) | A whole restore keeps the newer attributes of a root that had never been written (closed by [restores on groups](restoring-groups.md)) |
| [DS147](bug-DS147-only-variable-of-an-added-group.md) | Restoring the only variable of an added group erased its newer attributes (closed by [restores on groups](restoring-groups.md)) |
| [K2](bug-K2-rewriting-in-place.md) | Rewriting in place took flash without bound |
| [K3](bug-K3-long-columns.md) | Setting a long column hung, or failed at its end |
| [K4](bug-K4-pause-kills-programs.md) | A short pause of its own node killed a program |
| [K5](bug-K5-mpi-through-dlsym.md) | MPI through `ctypes` committed halos that never arrived |
| [K7](bug-K7-commit-on-three-nodes.md) | A commit that only three nodes had recorded was confirmed |
| [K8](bug-K8-remedy-that-loses-nothing.md) | A waiting pool named only the rebuild |
| [K9](bug-K9-slow-disk-given-up-for-good.md) | One slow disk made a pool that was 40% full refuse a rewrite |
| [K10](bug-K10-assured-versions.md) | A reader with a small quota stopped an owner from rewriting |
| [K11](bug-K11-needless-no-space.md) | `NoSpace` in a pool that had the room |
| [K13](bug-K13-silent-node-loses-bytes.md) | Three ways in which a silent node's programs still lost their bytes |
| [K14](bug-K14-half-full-directory.md) | A short pause killed readers while the directory was over half full |
| [K15](bug-K15-release-for-a-write-that-cannot-fit.md) | A silent node's bytes were given up for a write that could not fit anyway |
| [K16](bug-K16-release-that-frees-nothing.md) | A silent node's versions were given up although that freed nothing |
| [K18](bug-K18-long-columns-of-tiles.md) | A long column of a tile raised a needless `NoSpace` |
| [K19](bug-K19-several-long-columns.md) | Several long columns in one transaction raised a needless `NoSpace` |
| [K21](bug-K21-resume-with-a-new-comment.md) | A machine that was resumed with a new comment kept its node drained |
| [K22](bug-K22-hook-writes-an-old-comment-back.md) | The Slurm hook wrote an old comment over the operator's new one |
| [K23](bug-K23-hook-resumes-an-operators-drain.md) | The Slurm hook replaced an operator's drain, and later resumed the machine |
| [P4](bug-P4-page-from-two-voters.md) | A page of the map from two voters read as the fill value |
| [REC1](bug-REC1-rebuilt-node-starts-last.md) | A rebuilt node that started last undid what was saved meanwhile |
| [REC2](bug-REC2-rebuild-beside-a-healthy-pool.md) | Rebuilding one stopped node took a healthy pool back |
| [REC3](bug-REC3-source-changes-during-import.md) | A source that changed during its import came in as zeros, or as a mixture |
| [REC4](bug-REC4-copy-takes-the-original-over.md) | Restarting a copy of a pool took the original over |
| [REC5](bug-REC5-descriptors-on-old-kernels.md) | Before Linux 5.9, a view read zeros once the program had closed its descriptors |
| [REC6](bug-REC6-a-rebuild-beside-living-machines.md) | After a rebuild, two directories answered |
| [REC7](bug-REC7-pools-of-format-3.md) | A pool of format 3 was refused |
| [REC8](bug-REC8-a-node-joins-a-copy.md) | A node that a copy lacked joined the copy |
| [REC9](bug-REC9-a-rebuild-revives-a-refused-commit.md) | A rebuild brought back a commit that had been refused |
| [REC10](bug-REC10-a-copy-takes-the-only-seed.md) | A copy that named the original's only seed took that node |
| [REC11](bug-REC11-a-clone-misses-its-original.md) | A clone did not find its original in a stopped pool |
| [REC12](bug-REC12-a-copy-that-starts-at-once.md) | A node joined a copy that started as its own pool stopped |
| [REC13](bug-REC13-a-copy-leaves-its-addresses.md) | A node kept the addresses of a copy that had called it |
| [REC14](bug-REC14-a-copy-beside-a-stopped-pool.md) | A non-voter of a stopped pool joined a copy |
| [REC15](bug-REC15-a-copy-that-starts-in-two-steps.md) | A voter joined a copy that started in two steps |
| [REC16](bug-REC16-a-copy-that-looks-like-a-move.md) | Nodes of a copy that are set up like a move join the original (open) |
| [REC17](bug-REC17-a-copy-with-its-own-seeds.md) | Nodes of a copy with its own seeds joined the original |
| [REC18](bug-REC18-rebuild-denies-a-batch.md) | After a rebuild, a batch that committed was said to have been given up |
| [REC19](bug-REC19-a-copys-only-seed-or-new-node.md) | A copy's only seed, or a node that was added to it, led it to the original |
| [REC20](bug-REC20-a-seed-that-joins-first.md) | In a move, a seed that joins first takes the other voters for a copy |
| [REC21](bug-REC21-looking-marks-the-format.md) | `rebuild-directory` without `--yes` closed an old pool to its own release |
| [REC22](bug-REC22-early-format-6.md) | A pool from before format 6 was complete can lose commits at its upgrade |
| [REC23](bug-REC23-told-to-empty-a-later-format.md) | A node advised emptying a directory that a later release had written |
| [SEC1](bug-SEC1-forged-log-frames.md) | A user's bytes could pass for frames of the directory's log |
| [SEC2](bug-SEC2-rights-from-a-stranger.md) | Private data took its mode and owner from a stranger's array |
| [SEC3](bug-SEC3-purge-misses-a-replaced-array.md) | `purge` missed an array that had been replaced |
| [SEC4](bug-SEC4-through-the-kernel.md) | A program stopped its node through the kernel |
| [SEC5](bug-SEC5-steps-through-tiles.md) | Ordinary calls with steps stopped the node |
| [SEC6](bug-SEC6-strangers-arrays.md) | A stranger's array changed a dataset's values, or locked its owner out |
| [SEC7](bug-SEC7-dead-bytes.md) | A user within a quota filled the pool |
| [SEC8](bug-SEC8-work-outside-the-budget.md) | One commit or restore stalled every voter for 6 to 19 s |
| [SEC9](bug-SEC9-shared-folders.md) | Commands trusted shared folders |
| [SEC10](bug-SEC10-staging-is-anyones.md) | Anyone could stop others' writes through `.staging/` |
| [SEC11](bug-SEC11-forged-keys-and-owners.md) | Forged cache keys and lock owners |
| [SEC12](bug-SEC12-backup-of-all.md) | Any user could stop the nightly backup |
| [SEC13](bug-SEC13-escapes-and-hidden-locks.md) | `ls` printed a user's terminal escapes, and locks behind the first 1,000 could not be broken |
| [SEC14](bug-SEC14-spliced-answers.md) | Answers that a program spliced and kept got the node killed |
| [SEC15](bug-SEC15-spliced-pages.md) | One user's spliced pages left all others without shared memory |
| [SEC16](bug-SEC16-many-mappings.md) | Many mappings of one user's cache stalled the others |
| [SEC17](bug-SEC17-pipes-that-never-close.md) | A pipe that never closed stopped all new connections |
| [SEC18](bug-SEC18-no-timer-no-work.md) | With no timer, an ended connection's input stayed |
| [SEC19](bug-SEC19-compaction-kept-waiting.md) | A user who kept compaction waiting filled the pool |
| [SEC20](bug-SEC20-a-restore-trusted-its-manifest.md) | An operator's restore trusted a user's manifest |
| [SEC22](bug-SEC22-room-for-a-backup.md) | One user's attributes left no room for a backup's snapshot |
| [SEC23](bug-SEC23-attribute-edit-fills-memory.md) | One edit to attributes got the directory's node killed |
| [SEC24](bug-SEC24-millions-of-pins.md) | Millions of pins unseated the leader |
| [SEC25](bug-SEC25-planted-libraries.md) | Another user's library was loaded |
| [SEC26](bug-SEC26-set-user-id-programs.md) | A set-user-ID program ran its caller's library |
| [SEC27](bug-SEC27-a-dtype-that-lies.md) | A dtype that lied made C and Fortran overrun a view |
| [SEC28](bug-SEC28-discarded-bytes.md) | `MSG_TRUNC` put old bytes into a view |
| [SEC35](bug-SEC35-the-port-of-the-metrics.md) | A user who took the port of the metrics kept a node from starting |
| [SEC38](bug-SEC38-a-quota-released-anothers-bytes.md) | One user's write over their quota killed another's paused program |
| [SEC39](bug-SEC39-outline-in-one-entry.md) | One log entry outlined all the tiles of a batch |
| [SEC39](bug-SEC39-floods-of-small-reads.md) | One user's flood of small reads paused others' commits |
| [SEC40](bug-SEC40-texts-of-a-refused-revision.md) | One revision stalled every commit for two seconds |
| [SEC41](bug-SEC41-restore-reopens.md) | A restore opened what had been closed |
| [SEC42](bug-SEC42-purge-stops-the-backup.md) | One user's purge stopped the backup of all |
| [SEC43](bug-SEC43-no-flash-for-small-users.md) | One kept version left no flash for any other user |
| [SEC44](bug-SEC44-strangers-attributes-in-a-restore.md) | In a restore, a stranger's array replaced a dataset's attributes |
| [SEC45](bug-SEC45-attributes-stop-a-restore.md) | One user's attributes stopped the restore of a whole pool |
| [SEC46](bug-SEC46-malformed-attributes-in-place.md) | One user's malformed attributes still stopped a restore in place |
| [SEC47](bug-SEC47-shut-out-after-the-snapshot.md) | A user who had been shut out gave a restored dataset their attributes |
| [SEC48](bug-SEC48-strangers-array-in-a-subgroup.md) | A stranger's array in a subgroup stopped its restore |
| [ST1](bug-ST1-drained-node-returned.md) | A drained node went back into service after a silence |
| [ST2](bug-ST2-domains-after-the-write.md) | Failure domains were never checked after the write |
| [ST3](bug-ST3-narrow-stripes-after-a-reboot.md) | After a reboot, a small pool refused every write for good |
| [ST4](bug-ST4-extent-without-a-place.md) | An extent that could not be placed killed its program |
| [ST5](bug-ST5-outbox-held-by-stuck-work.md) | Work that could not get on held the outbox, and its node's commits stalled |
| [ST6](bug-ST6-drain-and-open-transactions.md) | `drain` returned while other nodes' open transactions needed the node |
| [ST7](bug-ST7-lost-bytes-of-old-versions.md) | `status` said `healthy` while a snapshot's bytes were lost |
| [ST8](bug-ST8-rebalancing-and-domains.md) | Rebalancing never ended once racks were uneven |
| [ST9](bug-ST9-abandoned-shards.md) | Shards that a re-cut left stayed on flash until their job ended |
| [ST10](bug-ST10-drain-misjudges-room.md) | `drain` misjudged the room, and could wait for ever |
| [ST11](bug-ST11-small-nodes-and-large-extents.md) | Repair got small nodes killed in a pool of mixed sizes |
| [ST12](bug-ST12-only-node-of-a-third-domain.md) | The only node of a third domain was a single point of failure |
| [ST13](bug-ST13-damaged-cached-shard.md) | A damaged shard in the shard cache left the pool `degraded` |
| [ST14](bug-ST14-failed-sync-without-direct-io.md) | Without direct I/O, a failed sync could be reported to the wrong write |
| [ST15](bug-ST15-open-transaction-and-new-domains.md) | A transaction that was open while the domains changed was acknowledged unspread |
| [ST16](bug-ST16-refused-as-the-pool-grows.md) | A write was refused just after the pool had grown |
| [ST17](bug-ST17-small-pools-fill-unevenly.md) | A pool a little larger than a stripe refused writes at under 80% full |
| [ST18](bug-ST18-drain-overfills-a-node.md) | An accepted drain left a node 99% full for good |
| [ST19](bug-ST19-large-extents-on-small-nodes.md) | Large extents were not repaired when only small nodes were left |
| [ST20](bug-ST20-repair-narrows-for-passing-fullness.md) | A drain that fitted could fill the pool for good |
| [ST21](bug-ST21-repair-fills-the-nodes-that-are-left.md) | With two nodes out, the others filled up and every write got `NoSpace` |
| [ST22](bug-ST22-copies-in-parts.md) | A large extent that a snapshot kept was not repaired on small nodes |
| [ST23](bug-ST23-no-room-reported-as-no-time.md) | A write that did not fit was told to run again |
| [ST24](bug-ST24-slow-disk-beside-a-full-one.md) | Beside a full holder, an end call never gave a slow disk up |
| [ST25](bug-ST25-compaction-waits-in-the-outbox.md) | Compaction that found no room stalled commits |
| [ST26](bug-ST26-compaction-tried-for-ever.md) | Compaction that did not fit was tried for ever |
| [ST27](bug-ST27-repair-under-short-leaders.md) | Repair never started while the lead kept changing |
| [ST29](bug-ST29-checksums-not-counted.md) | A node with small shards stayed over 90% full |
| [ST30](bug-ST30-repacking-counts-nodes.md) | A pool of three domains that was 70% full refused a write |
| [ST31](bug-ST31-wait-for-holders-starts-again.md) | Repair waited for ever for holders that were nearly full |
| [ST32](bug-ST32-views-of-aborted-writes.md) | The view of an aborted write died after clean drains |
| [ST33](bug-ST33-drained-while-it-starts.md) | A node that was drained while it started went back into service |
| [ST34](bug-ST34-plans-beyond-any-budget.md) | Nodes were killed for the plans of reads, and for memory that they had freed |
| [ST35](bug-ST35-extents-of-half-a-nodes-memory.md) | A drain got small nodes killed, one after another |
| [ST36](bug-ST36-shards-rewritten-whole.md) | The store held a whole shard in memory to write it anew |
| [ST37](bug-ST37-lost-scratch-stops-the-top-up.md) | Lost scratch bytes cost an aborted transaction its other view |
| [ST38](bug-ST38-slow-disk-unseen-while-it-grows.md) | A slow disk went unseen while it made room |
| [ST39](bug-ST39-damaged-scratch-stops-the-top-up.md) | Damaged scratch bytes cost an aborted transaction its other view |
| [ST40](bug-ST40-retired-node-heals-nothing.md) | A retired node that is started heals no lost bytes |
| [ST41](bug-ST41-a-drain-beside-a-silent-writer.md) | Drains cost a silent node its open writes |
| [ST42](bug-ST42-a-failing-disk-holds-drains-up.md) | A failing disk under an aborted transaction's view held drains up |
| [ST43](bug-ST43-a-draining-node-that-is-away.md) | A drain stopped waiting for a silent writer when its own node was away |
| [ST44](bug-ST44-a-drain-waits-for-a-dead-writer.md) | A drain waited five minutes for a writer that had died |
| [ST45](bug-ST45-no-space-after-a-hung-disk.md) | A write that had waited at a hung disk failed for a shortage that had ended |
| [ST46](bug-ST46-top-up-holds-the-collection.md) | A commit's top-up held up the collection that it waited for |
| [ST47](bug-ST47-small-user-as-the-flash-fills.md) | A small user was turned down at once as the flash filled |
| [ST48](bug-ST48-spreading-stalls-on-full-flash.md) | Spreading over new failure domains stalled although the result would fit |
| [ADM1](bug-ADM1-carried-on-over-restored-arrays.md) | A job was carried on over restored arrays |
| [ADM2](bug-ADM2-truncate-cuts-an-equally-long-dimension.md) | `truncate` cut a group's own dimension that was equally long |
| [ADM3](bug-ADM3-restore-crosses-its-coordinate.md) | A restore crossed a write to its coordinate |
| [ADM4](bug-ADM4-restore-without-its-coordinate.md) | A dataset that was saved without its coordinate got other labels |
| [ADM5](bug-ADM5-restore-published-lost-bytes.md) | A restore from a backup replaced a sound array with a lost one |
| [ADM7](bug-ADM7-task-helps-another-target.md) | A task helped with another target |
| [ADM9](bug-ADM9-undo-brought-back-a-purged-array.md) | Undoing a snapshot's deletion brought back an array that had been purged |
| [ADM10](bug-ADM10-labels-of-another-width.md) | A restore passed labels of characters whose width had changed |
| [ADM11](bug-ADM11-names-like-job-records-are-hidden.md) | Backups left out names that begin with `.jobs-` |
| [ADM12](bug-ADM12-converted-groups-shared-an-id.md) | After an upgrade, a restore went into a stranger's group |
| [ADM13](bug-ADM13-unlock-of-a-waiter.md) | `unlock` called a waiting transaction refused, and its writes then appeared |
| [ADM15](bug-ADM15-unlocked-append-commits.md) | An append committed after `unlock` had broken its lock |
| [ADM16](bug-ADM16-second-rebuild-deleted-the-firsts-shards.md) | A second rebuild from one log deleted the first one's shards at once |
| [BAK1](bug-BAK1-operators-umask-stopped-restores.md) | An operator's umask stopped restores |
| [BAK4](bug-BAK4-append-repeated-after-an-upgrade.md) | An append that was repeated after an upgrade doubled its steps |
| [BAK5](bug-BAK5-set-aside-stopped-restores.md) | What an upgrade set aside stopped restores |
| [BAK6](bug-BAK6-upgrade-filled-the-directory.md) | An upgrade filled the directory |
| [BAK7](bug-BAK7-upgrade-outgrew-the-voters.md) | An upgrade outgrew the voters |
| [BAK8](bug-BAK8-restore-beside-itself.md) | A variable that was restored beside itself got other labels |
| [BAK9](bug-BAK9-damaged-header-is-shared.md) | Later backups shared a file with a damaged header |
| [CHK1](bug-CHK1-clean-restart-after-a-crash.md) | A clean restart soon after a crash freed readers' versions |
| [CHK2](bug-CHK2-snapshots-renewed-too-late.md) | A crash cost a program with many snapshots its older ones |
| [CNX1](bug-CNX1-small-view-under-a-receive.md) | A small view committed without its message |
| [CNX4](bug-CNX4-short-fortran-record.md) | Fortran's `read` filled only the start of a view |
| [CNX5](bug-CNX5-broadcast-from-a-read-view.md) | A broadcast from a read view killed its root |
| [CNX7](bug-CNX7-unpacked-arguments.md) | Fortran saved the neighbours of a strided row |
| [CNX8](bug-CNX8-static-options.md) | A Fortran begin kept an earlier call's `version=` |
| [CNX11](bug-CNX11-first-value-read-back.md) | A first value that was read back reset a total |
| [CNX13](bug-CNX13-sums-under-ofast.md) | Under `-Ofast` a sum depended on where its ranks ran |
| [CNX15](bug-CNX15-c-kernel-in-a-python-job.md) | A C kernel in a Python rank could write outside the steps |
| [COR1](bug-COR1-lost-drive-shrank-the-directory.md) | One node's lost drive got every write in the pool `NoSpace` |
| [COR2](bug-COR2-awaited-bytes-were-called-lost.md) | An import in a starting pool was told that its bytes were lost, and deleted them |
| [COR4](bug-COR4-unlocked-assignment-ran-again.md) | An assignment that `unlock` had refused ran again |
| [DAT1](bug-DAT1-gaps-become-integers.md) | A gap of a pandas column was stored as an integer |
| [DAT2](bug-DAT2-history-refuses-regions.md) | A new `history` refused region writes |
| [DAT3](bug-DAT3-big-endian-index.md) | A big-endian index was refused |
| [DAT4](bug-DAT4-purge-took-a-moved-array.md) | A purge took another array out of a snapshot |
| [DAT6](bug-DAT6-backup-restored-too-open.md) | A copy from a backup was more open than its source |
| [DAT7](bug-DAT7-delayed-write-in-a-tasks-threads.md) | A delayed write failed in a task's own threads |
| [DAT8](bug-DAT8-append-fills-written-labels.md) | An append overwrote labels that looked unwritten |
| [DAT9](bug-DAT9-delayed-append-after-a-replacement.md) | A delayed append followed the rows of another dataset |
| [DAT10](bug-DAT10-restore-trusted-a-former-owner.md) | A restore trusted a former owner |
| [DIR60](bug-DIR60-range-lost-for-whole-data.md) | A stuttering leader made a begin raise `RangeLost` for whole data |
| [ENV2](bug-ENV2-no-wrappers.md) | A client that could not load its wrappers went on without them |
| [FIL1](bug-FIL1-subgroup-loses-its-time.md) | A mounted subgroup lacked its times |
| [FIL2](bug-FIL2-two-versions-one-mtime.md) | Two versions of a mounted file had one date |
| [FIL3](bug-FIL3-lost-bytes-read-as-zeros.md) | Lost bytes read as zeros through the mount |
| [FIL4](bug-FIL4-many-variables-exhaust-the-mount.md) | Files with many variables used up the node |
| [FIL5](bug-FIL5-from-name-doubles-steps.md) | With `--from-name`, dated steps were stored twice |
| [FIL6](bug-FIL6-overlap-without-labels.md) | `--overlap` was ignored where steps have no labels |
| [FIL7](bug-FIL7-export-loses-the-time-coordinate.md) | An exported variable lacked its times |
| [FIL9](bug-FIL9-renewed-export-is-skipped.md) | A task of `srun` skipped the renewal of its own export |
| [IMP1](bug-IMP1-vertices-taken-for-bounds.md) | A coordinate `bnds` was taken for bounds |
| [IMP2](bug-IMP2-freed-receive.md) | A small view committed under a freed receive |
| [IMP3](bug-IMP3-other-wrappers-of-read.md) | Connecting took `read` away from another preloaded library |
| [IMP4](bug-IMP4-dummy-times.md) | Days with one dummy time became one step |
| [IMP5](bug-IMP5-grown-files.md) | Files that had grown were appended whole |
| [IMP6](bug-IMP6-misfit-zarr-fill.md) | A Zarr store's gaps became values |
| [IMP7](bug-IMP7-search-of-a-sparse-series.md) | The search for a repeat read a sparse series once for each step |
| [IMP8](bug-IMP8-unwritten-characters.md) | Unwritten characters were imported as the importer's memory |
| [JOB1](bug-JOB1-loops-known-by-number.md) | A skipped set-up loop ended the main loop |
| [JOB2](bug-JOB2-snapshot-before-the-loop.md) | A snapshot from before the loop showed a later step |
| [JOB3](bug-JOB3-objects-cut-off-from-the-state.md) | Some kinds of object were cut off from the state |
| [JOB4](bug-JOB4-state-read-by-another-name.md) | A name for a value in the state was wrong between loops |
| [JOB5](bug-JOB5-two-jobs-waited-for-ever.md) | Two jobs that updated one array waited for each other for ever |
| [JOB6](bug-JOB6-code-after-finish.md) | A write after `finish` was dropped |
| [JOB8](bug-JOB8-two-runs-in-one-team.md) | Two runs of MPICH formed mixed teams |
| [KN1](bug-KN1-variables-start-again.md) | A restart gave variables their first values |
| [KN2](bug-KN2-names-for-attributes.md) | A name for an attribute of a value in the state was not restored |
| [KN3](bug-KN3-loose-bounds.md) | Bounds that no attribute names stayed at each file's origin |
| [KN4](bug-KN4-old-rank-deletes-a-snapshot.md) | An old rank deleted the finished job's snapshot |
| [KN5](bug-KN5-frozen-task-appends-again.md) | A frozen Dask task appended behind its repeat |
| [KN5b](bug-KN5b-failed-computation-appends-later.md) | The append of a failed computation landed later |
| [KN7](bug-KN7-value-equals-the-fill-value.md) | A number that equalled the stored `_FillValue` went missing |
| [LED1](bug-LED1-name-in-another-folder.md) | `--name` carried on another folder's job |
| [LED2](bug-LED2-write-beside-an-append.md) | A `write` of `[-1:]` or `[:]` and an append had no serial order |
| [LED3](bug-LED3-wait-after-a-truncation.md) | `wait_for_change` raised `IndexError` when a truncation removed its row |
| [LED5](bug-LED5-kept-purge-hit-another-array.md) | Keeping a purge in doubt purged the array that had since taken the name |
| [MNT1](bug-MNT1-snapshots-file-changes-its-date.md) | A snapshot's mounted file changed its date |
| [MNT2](bug-MNT2-commit-dated-before-a-copy.md) | A commit was dated before an earlier copy |
| [OPS11](bug-OPS11-undo-erased-a-later-quota.md) | Undoing a quota in doubt erased a later, confirmed one |
| [OPS12](bug-OPS12-up-restarts-the-pool.md) | `up` restarted every stand-in to move one |
| [PUB1](bug-PUB1-ragged-rows-shuffled.md) | Joined drifters got each other's measurements |
| [PUB2](bug-PUB2-indexes-of-stations.md) | Measurements were credited to another file's stations |
| [PUB3](bug-PUB3-invented-valid-range.md) | A join invented a valid range that hid all its values |
| [PUB4](bug-PUB4-append-with-another-meaning.md) | An append took another projection, direction or flags |
| [PUB5](bug-PUB5-append-beyond-the-valid-range.md) | Appended values lay beyond the stored valid range |
| [PUB6](bug-PUB6-missing-virtual-source.md) | A missing source of a virtual dataset was imported as zeros |
| [PUB9](bug-PUB9-nested-store.md) | An old nested Zarr store was imported as all missing |
| [PUB11](bug-PUB11-zarr-fill-attribute.md) | A format 2 store's `_FillValue` attribute was replaced by 0 |
| [PUB12](bug-PUB12-zarr-bytes.md) | Zarr's byte strings of varying length became text |
| [PUB13](bug-PUB13-list-of-files.md) | A list of files with a blank line was refused |
| [PUB14](bug-PUB14-unwritten-chunks.md) | Unwritten chunks were imported as another variable's values |
| [RCD1](bug-RCD1-large-snapshot-dies-with-a-pause.md) | A large snapshot did not outlast a pause |
| [RCD2](bug-RCD2-batch-over-a-restored-update-range.md) | A batch committed although an array that it held had been restored |
| [RCD3](bug-RCD3-parts-missed-their-batchs-appends.md) | A part's `[-1:]` missed the rows that its batch had appended |
| [REV1](bug-REV1-inherited-count-of-requeues.md) | An inherited count of requeues made steps twice |
| [REV2](bug-REV2-whole-array-requeued.md) | One task requeued a whole job array |
| [REV3](bug-REV3-follow-up-job-as-a-rank.md) | A job that a rank submitted took itself for that rank |
| [REV7](bug-REV7-open-gives-stale-file-handle.md) | Opening a busy file gave `ESTALE` |
| [REV8](bug-REV8-requeue-with-another-size.md) | A requeue onto more machines started again |
| [REV9](bug-REV9-medium-error-kept-a-node-down.md) | A second drive's medium error kept its node from starting |
| [RUN1](bug-RUN1-seed-in-a-step.md) | A seed that a step set did not count |
| [RUN2](bug-RUN2-objects-taken-for-unchanged.md) | Changes to mapped files, futures and caches were not seen |
| [EXT9](bug-EXT9-a-submitted-job-took-its-parents-size.md) | A job that a rank submitted took its parent's number of tasks |
| [EXT11](bug-EXT11-every-task-took-the-submitters-rank.md) | Every task of a job that an MPI rank submitted took that rank's number |
| [EXT3](bug-EXT3-a-reused-slurm-id.md) | A team job with a reused Slurm id was COMPLETED without running |
| [ADT4](bug-ADT4-a-child-outlived-the-restart.md) | A child in its own process group outlived the restart |
| [K115](bug-K115-a-paused-rank-wrote-after-the-rollback.md) | A paused rank wrote to files after its job had gone on |
| [ADT3](bug-ADT3-a-paused-rollback-cut-committed-output.md) | A paused rollback cut committed output |
| [GRD2](bug-GRD2-a-restart-moved-private-files-into-the-open.md) | A restart moved private files into the open |
| [GRD6](bug-GRD6-a-stranger-ended-an-mpi-job.md) | A stranger ended an MPI job at its restart |
| [SHR2](bug-SHR2-a-deletion-uncovered-a-private-coordinate.md) | A colleague's `rm` made the server give out a private coordinate |
| [SIB4](bug-SIB4-an-append-got-a-private-array-served.md) | An append got a private array served that a colleague had moved in |
| [SVT4](bug-SVT4-a-rollback-got-a-private-array-served.md) | A rollback or `cp` got a private array served that a colleague had moved in (in part still open) |
| [K130](bug-K130-serve-trusted-a-move-from-before-an-upgrade.md) | After an upgrade, `serve` gave out a private array that had been moved in before it |
| [OTL13](bug-OTL13-a-restored-backup-got-a-private-array-served.md) | A restored backup got a private array served that a colleague had moved in |
| [SHR4](bug-SHR4-a-purge-missed-the-owners-server.md) | An owner's purge did not reach their own server (in part still open) |
| [SHR7](bug-SHR7-a-purge-missed-a-colleagues-pin.md) | A purge succeeded while a colleague's server read an earlier form |
| [SIB3](bug-SIB3-a-purge-missed-a-colleagues-batch.md) | A purge succeeded while a colleague's batch read an earlier form |
| [K130b](bug-K130b-a-purge-missed-a-gift-from-before-an-upgrade.md) | A purge did not know of a gift from before an upgrade |
| [GRD3](bug-GRD3-an-import-published-a-private-file.md) | An import in place published a private file's values |
| [K128](bug-K128-a-user-renamed-an-archives-stores-away.md) | A user could rename an archive's stores away |
| [OPT6](bug-OPT6-a-batch-beside-archive-passed-a-quota.md) | A batch beside `archive` passed a Unix group's quota |
| [GRD5](bug-GRD5-anothers-text-steered-the-terminal.md) | Another user's text steered the terminal |
| [SHR3](bug-SHR3-a-dataset-lost-its-scheduled-snapshot.md) | A dataset that was open on a scheduled snapshot lost its version |
| [RGT7](bug-RGT7-a-dataset-on-anothers-snapshot-was-denied.md) | A dataset on another user's snapshot was denied once its array was replaced |
| [SHR6](bug-SHR6-a-new-leader-denied-a-holder.md) | A new leader denied a holder whose node had been the leader |
| [SHR8](bug-SHR8-a-colleague-could-not-clone-a-growing-dataset.md) | A colleague could not clone a dataset that was being appended to |
| [SHR5](bug-SHR5-polling-latest-stopped-the-owners-writes.md) | A reader who polled `latest` stopped the owner's writes |
| [SCI7](bug-SCI7-prefetched-forcing-started-again.md) | A restart replayed prefetched forcing from its start |
| [SCI5](bug-SCI5-windows-figures-and-tables-were-forgotten.md) | A restart forgot shared windows, figures and tables |
| [SCI6](bug-SCI6-locked-arrays-were-forgotten.md) | A restart forgot locked arrays and netCDF attributes |
| [SCI4](bug-SCI4-a-late-import-survived-one-crash.md) | A job that imports in a step survived only one crash |
| [K107](bug-K107-a-restart-took-another-writers-lines.md) | A restart took another writer's lines out of a file |
| [K107b](bug-K107b-a-rollback-cut-before-it-kept.md) | A rollback on a full disk cut bytes before it had kept them |
| [K108](bug-K108-lost-output-was-not-noticed.md) | A restart did not notice that committed output was lost |
| [K116](bug-K116-unseen-writes-were-made-twice.md) | Writes that the library did not see were made twice |
| [K117](bug-K117-sizes-and-dates-were-no-inputs.md) | A file's size or date was no input |
| [K118](bug-K118-an-open-input-started-again.md) | A restart reads an open input from its start again (open, with PRV4) |
| [PRV1](bug-PRV1-records-were-skipped-twice.md) | A restart moved an input under a program that skips to its record |
| [PRV2](bug-PRV2-an-unread-input-was-rewound.md) | A restart rewound a text input that no step had read |
| [PRV3](bug-PRV3-a-climatology-was-refused.md) | A restart refused steps whose records wrap round |
| [STP8](bug-STP8-old-and-new-input-rows-were-mixed.md) | A restart mixed an input's old and new values |
| [STP9](bug-STP9-workers-arrays-were-not-followed.md) | A job was carried on over a restored array that its workers wrote |
| [TRY1](bug-TRY1-a-solver-was-taken-for-a-future.md) | A solver was taken for a future |
| [TRY5](bug-TRY5-constants-and-listeners-were-refused.md) | A restart refused `MPI.IN_PLACE` and log listeners |
| [TRY11](bug-TRY11-a-mapped-output-lost-its-attributes.md) | A restart stripped a mapped output's extended attributes |
| [TRY15](bug-TRY15-colour-limits-were-forgotten.md) | A restart forgot a figure's colour limits |
| [RUN3](bug-RUN3-variables-not-looked-at.md) | Some variables were never looked at |
| [RUN4](bug-RUN4-listings-and-attributes.md) | A listing or an attribute showed the job's own later changes |
| [RUN5](bug-RUN5-drain-of-a-value-read-back.md) | A drain ended a job that read a value back over two loops |
| [RUN8](bug-RUN8-steps-swept-spills.md) | Every step read back an array that had spilled |
| [STO1](bug-STO1-shards-fill-the-first-drive.md) | Shards filled the first drive, and the whole pool stopped |
| [STO2](bug-STO2-dead-drive-in-the-third-domain.md) | A dead drive in the only node of a third domain refused every commit |
| [SRV2](bug-SRV2-decoded-otherwise-through-the-server.md) | xarray decoded a served variable otherwise than in the pool |
| [SRV20](bug-SRV20-a-colleague-moved-a-private-array-in.md) | A colleague moved a private array into a served group |
| [SRV6](bug-SRV6-versions-given-up-under-a-claim.md) | A restarted node gave up versions that its programs were claiming |
| [AVT1](bug-AVT1-a-repeated-id-released-an-old-store.md) | A store that was the only copy was deleted once its writer's id was drawn again |
| [AVT2](bug-AVT2-overwrite-through-a-bind-mount.md) | `export --overwrite` replaced a file in place that it saw through a bind mount |
| [AVT3](bug-AVT3-overwrite-refused-after-a-delete.md) | An overwrite was refused just after the dataset on that file was deleted |
| [K113](bug-K113-step-missed-a-commit.md) | With `save_every`, a step missed a commit that had returned, and overwrote it |
| [STP1](bug-STP1-step-read-part-of-a-commit.md) | With `save_every`, a step read part of another program's commit |
| [SIB1](bug-SIB1-step-missed-its-jobs-own-write.md) | With `save_every`, steps missed what their job had written or made in `repeatable()` |
| [STP10](bug-STP10-write-of-the-last-row-between-saves.md) | With `save_every`, a write of `[-1:]` went to an older row after an append |
| [EXT8](bug-EXT8-appended-at-between-saves.md) | With `save_every`, `appended_at` counted from the last save |
| [STP5](bug-STP5-snapshot-between-saves.md) | A job's snapshot or dataset from between two saves showed the last save |
| [SIB2](bug-SIB2-rename-published-unsaved-steps.md) | A job published an array without its unsaved writes, by a rename |
| [STP7](bug-STP7-write-waited-for-its-own-job.md) | With `save_every`, a rank waited for ever for its own job's lock |
| [K114](bug-K114-standing-worker-read-the-last-save.md) | With `save_every`, a standing Dask cluster's worker read the last save |
| [STP6](bug-STP6-overwritten-steps-filled-the-flash.md) | With `save_every`, every step's copy of a field was kept |
| [STP3](bug-STP3-appends-between-saves.md) | With `save_every`, appends filled the directory |
| [STP16](bug-STP16-step-refused-for-earlier-ranges.md) | With `save_every`, a step was refused instead of saving early |
| [STP14](bug-STP14-log-between-saves.md) | With `save_every`, the log got rank 0 killed for memory |
| [STP4](bug-STP4-strides-over-tiles-between-saves.md) | With `save_every`, an update with steps over tiles could not be saved |
| [K134](bug-K134-deadlock-between-claims.md) | With `save_every`, ranks that waited for each other got no `Deadlock` |
| [STP11](bug-STP11-views-of-unsaved-steps-at-a-restart.md) | A view of an unsaved step died at its node's clean restart |
| [STP2](bug-STP2-clean-restart-between-saves.md) | A node's clean restart ended a job with `save_every` |
| [TRY10](bug-TRY10-variable-beside-unsaved-steps.md) | Between saves, a job could not add a variable to its dataset |
| [TRY12](bug-TRY12-background-child-read-the-last-save.md) | A rank's background child read the last save |
| [AVT4](bug-AVT4-copies-lacked-unsaved-rows.md) | Between saves, a clone, export or backup lacked the rows that unsaved steps had appended |
| [AVT5](bug-AVT5-a-lost-index-stops-overwrites.md) | A lost index stops every overwrite under an archive (open) |
| [AVT6](bug-AVT6-no-note-of-a-kept-store.md) | For a day after a rebuild, nothing named the store that it lacked |
| [AVT7](bug-AVT7-strided-holes-are-slow.md) | An array with every other column written is slow to archive and to keep (open) |
| [AVT9](bug-AVT9-advice-to-stage-a-whole-project.md) | A refused overwrite advised copying a whole project to flash |
| [K124](bug-K124-a-killed-mount-gives-wrong-values.md) | Once both processes of a background mount were killed, its readers got wrong values |
| [K122](bug-K122-damage-that-keeps-the-fingerprint.md) | A file in place that was damaged under its fingerprint gave wrong values |
| [K126](bug-K126-one-variable-by-several-routes.md) | Xarray decoded one variable differently by route |
| [K123](bug-K123-an-import-believes-the-key.md) | An import merged different steps, and misordered dates in names |
| [TIR13](bug-TIR13-an-index-of-a-million-chunks.md) | An import in place of a million small chunks was killed for memory |
| [TIR11](bug-TIR11-a-bad-chunk-fails-its-neighbours.md) | A bad tile or chunk in place failed its neighbours, even once it was overwritten |
| [SHR9](bug-SHR9-diff-misses-dimensions.md) | `diff` missed the dimensions of groups |
| [REP10](bug-REP10-a-list-in-utf-16.md) | An `@list` in UTF-16 gave a traceback |
| [REP9](bug-REP9-an-infinite-missing-value.md) | A served array's own `zarr.json` did not mask an infinite `missing_value` |
| [REP4](bug-REP4-an-empty-etag.md) | An object with an empty ETag read as a mix of old and new |
| [TIR4](bug-TIR4-a-replaced-file-under-the-old-dates.md) | An append in place stored a replaced file's values under the old file's dates |
| [REP7](bug-REP7-an-empty-shard.md) | An import took a shard of no bytes for unwritten values |
| [REP6](bug-REP6-a-short-blosc-chunk.md) | An import read past the end of a short Blosc chunk |
| [REP8](bug-REP8-nczarr-bytes-and-characters.md) | An NCZarr store with a byte or a character was refused whole |
| [REP5](bug-REP5-compressed-nczarr-scrambled.md) | A compressed Zarr store of libnetcdf's came in as garbage |
| [FLT6](bug-FLT6-zarrs-shuffle-taken-for-libnetcdfs.md) | Zarr's own shuffle of size 0 came in as garbage |
| [REP3](bug-REP3-an-axis-without-a-scale.md) | An HDF5 file with a scale on only some axes, or in a sibling group, could not be imported |
| [REP2](bug-REP2-a-scale-without-values.md) | An import died of SIGSEGV on an HDF5 scale with no values |
| [REP1](bug-REP1-hdf5-cut-to-its-scale.md) | An import cut an HDF5 dataset to the length of its dimension scale |
| [GRD1](bug-GRD1-a-suggested-rm-deletes-another-dataset.md) | The command that an import suggested deleted another dataset |
| [TIR6](bug-TIR6-an-unmounted-file-system-called-lost.md) | Files on a file system that was away inside an archive were called lost |
| [K103](bug-K103-archive-under-an-empty-mount-point.md) | `saltpan up --archive` took an empty mount point for the archive |
| [K102](bug-K102-a-copy-deletes-the-originals-store.md) | A copy of stand-ins deleted the store that was its original's only copy |
| [K110](bug-K110-snapshots-rest-on-files-that-may-go.md) | `stage --keep` and `archive` said nothing of snapshots and clones that needed the files |
| [FLT5](bug-FLT5-a-retry-freed-a-snapshots-files.md) | The retry of `stage --keep` freed files that a snapshot needed (in part still open) |
| [TIR14](bug-TIR14-keep-without-a-last-look.md) | `stage --keep` succeeded although bytes rested on files again |
| [SIB6](bug-SIB6-export-over-a-linked-store.md) | An export replaced a Zarr store that was hard-linked to one in place |
| [TIR8](bug-TIR8-export-through-a-hard-link.md) | An export replaced another hard link of a file in place |
| [K106](bug-K106-export-through-another-mount.md) | An export replaced a file in place through another mount |
| [FEA7](bug-FEA7-the-server-followed-a-stranger.md) | The server followed a stranger who took its dataset's name |
| [FEA4](bug-FEA4-an-export-lent-a-private-array.md) | A colleague's attribute brought a private array into an export |
| [SVT6](bug-SVT6-a-staged-part-was-taken-for-saved.md) | A staged part was taken for a saved batch |
| [SVT1](bug-SVT1-a-false-deadlock-on-another-connection.md) | A false `Deadlock` remained on another connection |
| [SVT2](bug-SVT2-moves-misled-exports-and-the-server.md) | Moves misled an export and the server (also SVT7) |
| [SVT3](bug-SVT3-two-wrong-claims-about-serving.md) | The manual made two wrong claims about serving (also SVT5) |
| [RCK6](bug-RCK6-a-restart-changed-a-connections-user.md) | A restart changed a connection's user for good |
| [STO3](bug-STO3-dead-only-drive-counted-as-healthy.md) | A node's only drive was dead, and the pool called itself healthy |
| [STR1](bug-STR1-lost-scalar-stops-backups.md) | One lost scalar stopped every backup |
| [STR4](bug-STR4-pack-committed-in-one-rack.md) | A pack was committed with all its copies in one rack of three |
| [STR5](bug-STR5-later-names-on-earlier-bytes.md) | A snapshot had later names on earlier bytes |
| [STR6](bug-STR6-lost-draft-replaced-a-sound-dataset.md) | A dataset whose first chunks were lost replaced a sound one |
| [USR1](bug-USR1-closing-missed-replaced-arrays.md) | Closing an array left what it had replaced open |
| [USR2](bug-USR2-restore-opened-closed-version.md) | A restore opened a version that was closed |
| [USR3](bug-USR3-purge-missed-replaced-arrays.md) | A purge missed what a moved array had replaced |
| [USR4](bug-USR4-stranger-replaces-a-mounted-snapshot.md) | A stranger's snapshot stood for another's in the mount |
| [USR5](bug-USR5-subgroup-of-a-closed-dataset.md) | A subgroup of a closed dataset was open |
| [USR6](bug-USR6-append-took-the-variable.md) | A colleague's append took the variable |
| [USR7](bug-USR7-public-stderr.md) | A failed job's last line was public |
| [USR10](bug-USR10-links-to-an-operators-backup.md) | Links passed an operator's backup off as a user's |
| [USR11](bug-USR11-restore-took-a-namesakes-mode.md) | A restore took a namesake's mode |
| [USR13](bug-USR13-room-taken-ahead-of-need.md) | Flash that was set aside ahead of need left none for a small write |
| [VW5](bug-VW5-unasked-slots-outgrew-the-slack.md) | Slots that connections take without asking outgrew the slack |
| [XR1](bug-XR1-delayed-variable-at-other-labels.md) | A delayed new variable landed at other labels |
| [XR2](bug-XR2-write-under-other-units.md) | A write was committed under other attributes than it was encoded by |
| [XR3](bug-XR3-subgroup-by-path.md) | A subgroup that was named by its path ignored what it inherits |
| [XR4](bug-XR4-delayed-append-after-a-truncation.md) | A delayed append outlived a truncation |
| [XR5](bug-XR5-values-with-anothers-attributes.md) | One writer's values stayed with another's global attributes |
| [XR6](bug-XR6-a-minus-takes-other-coordinates.md) | `mode="a-"` appended rows of another grid |
| [XR7](bug-XR7-leftover-scale-of-one.md) | A leftover `scale_factor=1` rounded to whole numbers |
| [XR12](bug-XR12-coordinate-that-came-along.md) | A coordinate that came along with another relabelled a grid |
| [XR13](bug-XR13-flat-copy-breaks-names.md) | A flat copy broke a subgroup's `bounds` and `coordinates` |
| [XR15](bug-XR15-block-of-another-shape.md) | A Dask block of another shape was skipped or broadcast |
| [XR16](bug-XR16-dropped-masks.md) | Masked values were stored as what lay under their masks |
| [XR17](bug-XR17-units-that-are-no-string.md) | Units that were bytes or numbers were not compared |
| [XR18](bug-XR18-transposed-delayed-region.md) | A delayed region landed transposed |
| [XR19](bug-XR19-labels-rounded-together.md) | Labels were rounded to other labels |
| [XR20](bug-XR20-object-array-rounds-integers.md) | An object array with a gap rounded its integers |
| [XR21](bug-XR21-export-without-what-places-a-value.md) | A gathered or ragged variable was exported without what places its values |
| [ADM4](bug-ADM4-replaced-scratch-coordinate.md) | A restore took a replaced scratch coordinate for a new one |
| [ADM8](bug-ADM8-doctor-passed-a-node-that-was-down.md) | Doctor passed on a machine whose node was down |
| [ADM14](bug-ADM14-directory-only-capacity.md) | Directory-only nodes counted as capacity |
| [CHK3](bug-CHK3-one-refusal-was-final.md) | A view was lost because a holder was away when it was claimed |
| [CHK4](bug-CHK4-a-wait-woke-for-a-neighbour.md) | `wait_for_change` returned for a range that nobody had written |
| [CL20](bug-CL20-bare-drops.md) | Without userfaultfd, a bare drop left a spill's old bytes |
| [CL77](bug-CL77-contiguous-types-in-any-memory.md) | MPICH 4.0 sent contiguous types short from ordinary memory |
| [CL85](bug-CL85-guards.md) | A guard left a spill's old bytes (fixed but for `io_uring`) |
| [CNX2](bug-CNX2-a-late-wait.md) | `MPI_Wait` after a failed transaction gave SIGSEGV |
| [CNX3](bug-CNX3-small-copies.md) | Many small pending messages got their rank killed |
| [CNX4](bug-CNX4-reads-under-another-library.md) | Under another I/O library, a read into a view fell short |
| [CNX9](bug-CNX9-sections-of-read-views.md) | Sending a section of a read view gave a bare SIGSEGV |
| [CNX10](bug-CNX10-temporaries-of-mpi.md) | A reduction beyond memory got its rank killed (fixed under `saltpan exec`) |
| [CNX12](bug-CNX12-dask-beside-a-cut.md) | Dask computations failed beside a node that was cut off |
| [CNX14](bug-CNX14-no-disk-for-copies.md) | A missing `TMPDIR` got a rank killed |
| [CNX16](bug-CNX16-dask-beside-a-frozen-node.md) | Dask computations hung on a frozen node |
| [COR3](bug-COR3-drain-beside-a-dead-drive.md) | A drain counted a node without a drive as a failure domain |
| [DAT2](bug-DAT2-history-refuses-appends.md) | A new `history` refused an append |
| [DAT5](bug-DAT5-reopening-showed-earlier-values.md) | Closing, overwriting and opening an array showed its earlier values |
| [DAT9](bug-DAT9-replaced-dataset-with-no-index.md) | A delayed append with no index followed the rows of another dataset |
| [DS122](bug-DS122-own-calls-on-a-dead-node.md) | A task's own calls did not leave a dead node |
| [DS123](bug-DS123-persisted-twice.md) | A dataset that was persisted twice lost its version (partly open) |
| [IMP9](bug-IMP9-short-sources-read-as-zeros.md) | A short source of an HDF5 dataset was imported as zeros |
| [JOB7](bug-JOB7-suspended-job.md) | A suspended job gave up |
| [JOB9](bug-JOB9-stalled-terminal.md) | A stalled terminal lost healthy nodes |
| [JOB10](bug-JOB10-large-allreduce.md) | A large `allreduce` got a rank killed |
| [JOB11](bug-JOB11-replaced-launcher.md) | A job stopped when a launcher died and another took its place |
| [KN1](bug-KN1-map-and-shared-objects.md) | The check missed `map` and `b = a` |
| [KN5](bug-KN5-append-lands-as-its-computation-fails.md) | A delayed append landed as its computation failed |
| [KN5](bug-KN5-repeated-task-appends-twice.md) | A task that Dask ran again appended twice |
| [KN6](bug-KN6-groups-that-read-in-two-ways.md) | An upgrade changed what readers got of a subgroup |
| [KN7](bug-KN7-chained-assignment.md) | `a[0][1] = 5` was lost |
| [KN8](bug-KN8-healthy-before-the-third-parity.md) | A pool of 12+3 was healthy while extents were still 6+2 |
| [KN9](bug-KN9-CON11-CON15-commits-with-no-witness.md) | Commits of which no witness answers |
| [KN10](bug-KN10-a-replaced-voter-made-a-second-quorum.md) | A voter that had been replaced made a second quorum |
| [KN11](bug-KN11-shunned-nodes-came-back.md) | A partial partition used up the restarts |
| [KN12](bug-KN12-an-opener-waited-for-its-own-batch.md) | After a restart, a batch's opener waited for its own batch |
| [KN14](bug-KN14-restart-while-forming.md) | A restart broke a team that was forming |
| [KN17](bug-KN17-name-of-the-job-records.md) | Anyone could take `.jobs-UID` |
| [KN47](bug-KN47-inputs-that-changed.md) | A restart mixed old and new inputs |
| [LED6](bug-LED6-team-never-met.md) | A team never met in a partial partition |
| [MNT4](bug-MNT4-slow-choice-never-pins.md) | A snapshot failed beside a thread that kept the GIL |
| [MNT5](bug-MNT5-first-process-gets-no-signal.md) | A container's first process read on after a mounted file had failed |
| [MNT6](bug-MNT6-export-needs-an-unused-coordinate.md) | An export was refused for a closed coordinate that it does not use |
| [OPS1](bug-OPS1-drain-ended-under-a-program.md) | A pause or a restart ended a drain under an open view |
| [OPS2](bug-OPS2-drain-never-returned.md) | A drain neither returned nor failed while a directory-only node was down |
| [OPS3](bug-OPS3-new-node-at-an-old-address.md) | A new node answered for the dead one whose address it had |
| [OPS4](bug-OPS4-prepared-drain-called-stalled.md) | Status called a prepared drain stalled, and its advice ended a job |
| [OPS5](bug-OPS5-healthy-with-crowded-votes.md) | Healthy with three of five votes in one rack |
| [OPS6](bug-OPS6-power-cut-forgot-a-move.md) | A power cut forgot a confirmed move-node |
| [OPS7](bug-OPS7-four-votes-with-no-warning.md) | A prepared drain left a pool of five with four voters |
| [OPS8](bug-OPS8-prepared-drain-ended.md) | A pause turned a prepared drain into a full one |
| [OPS9](bug-OPS9-drain-of-a-third-domain.md) | The drain of a third domain's last node was accepted |
| [PUB7](bug-PUB7-export-without-filling.md) | A step that was added to an export had zeros where it was not written |
| [PUB8](bug-PUB8-long-series-kill-the-importer.md) | An import beside a long series was killed for memory |
| [PYX1](bug-PYX1-import-hides-inherited-coordinates.md) | An import into a subgroup relabelled its stored values |
| [PYX2](bug-PYX2-import-crosses-a-conversion.md) | An import committed under units that had changed meanwhile |
| [PYX3](bug-PYX3-fill-value-of-another-type.md) | Masked values became numbers |
| [PYX4](bug-PYX4-export-cuts-ragged-arrays.md) | `--range` and `--split` gave stations each other's measurements |
| [PYX5](bug-PYX5-append-overwrites-ragged-counts.md) | An append overwrote a ragged array's counts |
| [PYX10](bug-PYX10-classic-file-drops-a-fill.md) | Classic and mounted files dropped a `_FillValue` |
| [PYX13](bug-PYX13-overlap-relabels-other-variables.md) | `--overlap last` replaced the coordinates of variables that stayed |
| [PYX14](bug-PYX14-rounded-times-are-doubled.md) | With `--lossy time`, a repeated append doubled its steps |
| [PYX18](bug-PYX18-location-refuses-a-join.md) | Stations' files were not joined if their `location` differed |
| [RCD5](bug-RCD5-SEC38-one-write-released-every-version.md) | One write released all that a paused node kept |
| [REV4](bug-REV4-finished-job-failed.md) | A finished job was FAILED |
| [REV5](bug-REV5-hook-drained-under-a-suspended-job.md) | The Slurm hook completed a drain under a suspended job |
| [RUN4](bug-RUN4-attributes-of-an-uncommitted-step.md) | An attribute showed an uncommitted step's change |
| [RUN6](bug-RUN6-two-snapshots-of-one-version.md) | A snapshot was judged by another's place |
| [RUN7](bug-RUN7-state-handed-to-a-function.md) | A name for the state could not serve a function for each year |
| [SLO1](bug-SLO1-stuttering-leader-never-named.md) | A leader that stutters could keep the lead, and never be named |
| [STR2](bug-STR2-points-beside-a-loss.md) | `vindex` called whole points lost |
| [STR3](bug-STR3-status-hid-lost-arrays.md) | One lost tile hid all other lost arrays |
| [TOL1](bug-TOL1-restore-after-a-move.md) | Closing a restored array left its source open |
| [TOL2](bug-TOL2-rename-reopens-closed-values.md) | A colleague's rename reopened a closed array's snapshots |
| [TOL3](bug-TOL3-an-undone-deletion-left-its-snapshots-open.md) | An array that an undo brought back left its snapshots open |
| [TOL4](bug-TOL4-an-undo-left-a-receipt.md) | An undone delayed write was never made again |
| [TOL5](bug-TOL5-append-relabels-a-longer-variable.md) | An append relabelled a variable that had outlasted a restore |
| [TOL6](bug-TOL6-truncation-cuts-a-subgroups-own-axis.md) | `truncate --along` cut a subgroup's own dimension |
| [TOL7](bug-TOL7-backup-reopens-a-given-array.md) | A restored backup opened an array that had been given away and closed |
| [TOL8](bug-TOL8-restore-merges-two-arrays.md) | After a restore had undone a rename, a purge took another array too |
| [TOL12](bug-TOL12-undone-step.md) | A job could not go on after its step was undone |
| [TOL13](bug-TOL13-upgrade-merges-two-arrays.md) | The first start on format 8 could make two live arrays one |
| [TOL17](bug-TOL17-old-backup-reopens-an-array.md) | A copy from a backup of 0.2 was more open than its original |
| [USR8](bug-USR8-snapshots-outran-the-quota.md) | Snapshots outran a quota while a node was paused |
| [USR9](bug-USR9-one-user-filled-a-default-pool.md) | One user filled the disk of a default pool of stand-ins |
| [USR12](bug-USR12-opening-pins.md) | Fifty threads with a small view each got their program killed |
| [VW1](bug-VW1-a-parked-store-failed-its-spill.md) | A clean restart failed a spill that was being written |
| [VW2](bug-VW2-a-timer-made-a-failure-final.md) | A load died just after its node had returned |
| [VW3](bug-VW3-claims-cost-twice-as-much.md) | Views that had fitted did not fit after a restart |
| [VW4](bug-VW4-a-childs-ranges-expired-with-its-parent.md) | A suspended child lost its spill |
| [XR8](bug-XR8-quick-restart-fails-a-dask-write.md) | A quick restart failed a Dask write |
| [XR9](bug-XR9-drain-fails-dask-writes.md) | Every Dask write failed beside a drained node |
| [XR10](bug-XR10-delayed-write-of-a-persisted-dataset.md) | A delayed write lost its persisted input |
| [XR11](bug-XR11-failed-append-is-overtaken.md) | Later appends overtook one that had failed |
| [XR14](bug-XR14-dask-write-stalls.md) | A Dask write stalled for a minute on a dead node |
| [XR22](bug-XR22-export-lacks-unlisted-coordinates.md) | One variable was exported without the coordinates that its neighbours list |
| [LBL1](bug-LBL1-partition-is-refused.md) | A stored text could not be split |
| [LBL2](bug-LBL2-repeat-makes-new-appends.md) | A repeated task appended twice through new tasks |
| [LBL3](bug-LBL3-ids-and-counts-are-overwritten.md) | A new variable or a region overwrote stations' ids and counts |
| [LBL4](bug-LBL4-missing-bounds-in-a-model-calendar.md) | Missing bounds were refused or filled in |
| [LBL5](bug-LBL5-unsigned-mark-is-refused.md) | `_Unsigned` bytes took no masked values |
| [LBL6](bug-LBL6-restored-template-refuses-tiles.md) | A restored template refuses its tiles (open) |
| [LBL7](bug-LBL7-regions-cannot-fill-bounds.md) | Regions with no index could not fill in a template's bounds |
| [LBL8](bug-LBL8-second-restore-hides-the-first.md) | Of two restored copies, only the later could close their source |
| [LBL10](bug-LBL10-lossy-drops-a-rounded-step.md) | `--lossy time --lossy VAR` dropped a step whose time rounds to a stored one |
| [LBL11](bug-LBL11-overlap-replaces-a-ragged-index.md) | `--overlap last` replaced the index of a ragged array |
| [LNC1](bug-LNC1-broadcast-snapshot.md) | A snapshot from another rank was no input |
| [LNC2](bug-LNC2-cleared-output.md) | A restart cleared the output of committed steps |
| [LNC3](bug-LNC3-file-that-comes-or-goes.md) | An input file came or went unnoticed |
| [LNC4](bug-LNC4-start-time-as-an-argument.md) | A start time was taken for a loop's item |
| [LNC5](bug-LNC5-netcdf-inputs-with-no-path.md) | NetCDF inputs counted as changed |
| [LNC6](bug-LNC6-own-stamp.md) | A job's own stamp was refused |
| [LNC7](bug-LNC7-temporary-folder.md) | A temporary folder was taken for lost output |
| [LNC10](bug-LNC10-file-made-by-another-rank.md) | A file that another rank made repeatably was refused |
| [PYX6](bug-PYX6-packed-result-is-refused.md) | A result of a packed variable could not be written back |
| [PYX7](bug-PYX7-flat-name-hides-a-coordinate.md) | A flat name hid a subgroup's coordinate |
| [PYX8](bug-PYX8-bounds-keep-the-old-epoch.md) | New bounds kept the numbers of another epoch |
| [PYX9](bug-PYX9-bounds-are-overwritten.md) | A new variable overwrote the stored bounds |
| [PYX12](bug-PYX12-template-cannot-be-filled-by-variables.md) | A template could not be filled variable by variable |
| [PYX15](bug-PYX15-measure-is-gathered.md) | A Dask write gathered a whole cell measure |
| [PYX16](bug-PYX16-hiding-coordinate-beside-a-delayed-write.md) | A subgroup's new coordinate relabelled delayed values |
| [PYX17](bug-PYX17-mesh-is-overwritten.md) | A new variable overwrote the stored mesh |
| [QRM1](bug-QRM1-rolling-snapshots-were-refused.md) | Rolling snapshots that fit a quota were refused |
| [QRM2](bug-QRM2-drain-waited-for-a-broken-voter.md) | A drain waited for a vote that could never move |
| [REC24](bug-REC24-an-unlocked-assignment-ran-again.md) | An assignment that `unlock` had refused ran again beside an append |
| [REC25](bug-REC25-a-handover-expired-under-its-claims.md) | A clean restart cost a program the older of thousands of snapshots |
| [REC26](bug-REC26-a-snapshot-changed-at-a-rebuild.md) | An open snapshot showed older values after a rebuild |
| [REC27](bug-REC27-a-write-to-appended-rows-was-dropped.md) | A part's write to rows that its batch had appended was dropped |
| [REC28](bug-REC28-an-append-overtook-a-large-batch.md) | An append overtook a large batch that depended on the length |
| [REC29](bug-REC29-delayed-write-across-a-rebuild.md) | A delayed write succeeded without the chunks that a rebuild had lost |
| [TOL9](bug-TOL9-restored-zeros-are-relabelled.md) | A tile relabelled zeros that a backup had restored |
| [TOL10](bug-TOL10-restored-template-cannot-be-filled.md) | A restored template's coordinate could not be filled in |
| [TOL16](bug-TOL16-restore-into-an-older-copy.md) | A variable was restored under the labels of an older copy of its pool |
| [ADM6](bug-ADM6-shards-of-another-history.md) | The shards of a history that was given up were never freed |
| [APP1](bug-APP1-batch-by-its-id.md) | A rerun task committed its batch twice |
| [APP11](bug-APP11-a-worker-partly-cut-off.md) | A Dask worker whose node was partly cut off failed the computation |
| [APP2](bug-APP2-threads-of-tasks.md) | A rerun task's thread appended twice |
| [APP3](bug-APP3-spawned-workers.md) | A rank's spawned workers wrote outside the steps |
| [APP4](bug-APP4-scheduler-without-a-node.md) | A Dask scheduler needed a node |
| [APP5](bug-APP5-unlike-reductions.md) | `allreduce` took masked and unlike values |
| [APP6](bug-APP6-fork-with-two-sessions-during-a-restart.md) | A fork during a restart killed the child, if its parent had views on two sessions |
| [APP8](bug-APP8-dask-sent-spilled-chunks.md) | Dask workers retried without end once their chunks spilled |
| [APP9](bug-APP9-workers-forked-earlier.md) | A worker that was forked in one step was refused in the next |
| [BAK2](bug-BAK2-partly-written-arrays-grew.md) | A partly written array comes back at its full size (open) |
| [CL24](bug-CL24-masks-from-before-the-first-view.md) | A thread that had SIGSEGV blocked died at its first fault (fixed in part) |
| [CL49](bug-CL49-items-past-the-end.md) | A receive whose first item ran past its array got SIGSEGV |
| [CNX6](bug-CNX6-tagged-attributes-in-c.md) | C and Fortran got imported attributes as tagged hexadecimal |
| [CON60](bug-CON60-the-lead-went-round.md) | Voters that were each slow once they led passed the lead round |
| [CON61](bug-CON61-stalled-leader-kept-its-respite.md) | A leader whose flash had stalled kept the lead, if all voters had just led |
| [COR20](bug-COR20-shards-for-another-node.md) | A node took shards that were meant for its address's last owner |
| [COR21](bug-COR21-a-wait-from-a-lost-version.md) | A wait from a version that a rebuild lacked saw no change |
| [COR22](bug-COR22-a-hung-drive-stopped-the-scrub.md) | A hung drive stopped the scrub of its node's other drives |
| [DSF1](bug-DSF1-a-restore-cut-a-table-into-strips.md) | A restore cut a table into strips, and later writes got `NoSpace` |
| [DSF2](bug-DSF2-close-steps-were-merged.md) | Close steps were merged as round-off |
| [DSF3](bug-DSF3-hours-of-different-days-were-merged.md) | Hours of different days were merged |
| [DSF4](bug-DSF4-missing-dates-refused.md) | Missing dates could not be appended to a time that names no calendar |
| [FIL3](bug-FIL3-killed-mount.md) | A killed mount left libnetcdf with zeros or stale values |
| [FIL8](bug-FIL8-partition-by-column-and-row.md) | Tiles whose `partition` gives a column and a row were refused |
| [HIS2](bug-HIS2-the-schedulers-node.md) | The loss of the Dask scheduler's node failed computations on healthy nodes |
| [JOB30](bug-JOB30-cached-inputs.md) | A job that cached 300 inputs was refused |
| [KN10](bug-KN10-a-clone-that-has-only-voted.md) | A clone that has voted, and not yet joined |
| [KN12](bug-KN12-an-opener-with-a-new-name.md) | An opener with a new name waited for its own batch |
| [KN20](bug-KN20-nested-groups-in-protobuf.md) | Nested groups in a Raft message overflowed a voter's stack |
| [KN21](bug-KN21-overload-refused-begins.md) | An overloaded directory refused begins |
| [KN27](bug-KN27-lost-holders.md) | A long write paid again for a lost holder |
| [KN47](bug-KN47-listings-and-compiled-reads.md) | Listings and the reads of compiled code were not checked |
| [KN7](bug-KN7-rows-of-a-loop.md) | `for row in a: row[:] = 1` was lost |
| [LBL12](bug-LBL12-truncation-leaves-ragged-counts.md) | A truncation left counts that referred to samples which were gone |
| [LBL2](bug-LBL2-subtasks.md) | A repeated task's subtasks appended again |
| [LBL9](bug-LBL9-last-worker-waits.md) | The last Dask worker did not wait for its node |
| [LNC11](bug-LNC11-snapshot-of-a-new-array.md) | A snapshot gave an array that was made anew |
| [LNC2](bug-LNC2-files-of-compiled-code.md) | Compiled code cleared the output of committed steps |
| [LNC8](bug-LNC8-long-messages.md) | Long messages got ranks killed (partly open) |
| [LNC9](bug-LNC9-attributes-that-come-and-go.md) | A restart mixed old and new attributes |
| [MNT3](bug-MNT3-scattered-reads.md) | Point series fetched a mounted file once each |
| [OPS10](bug-OPS10-first-drive-could-not-return.md) | A first drive could not be put back |
| [OPS13](bug-OPS13-retired-under-a-new-leader.md) | A new leader retired a paused node under its programs |
| [OPS20](bug-OPS20-moved-to-a-hidden-name.md) | Data could be moved to where the pool deletes it |
| [OPS21](bug-OPS21-deleted-group-went-to-a-former-owner.md) | A deleted group was restored to its former owner |
| [OPS22](bug-OPS22-older-backup-called-another-pools.md) | `--since` called a backup of release 0.2 another pool's |
| [PUB10](bug-PUB10-enum-labels.md) | Classic and Zarr exports dropped an enum's labels |
| [PYX11](bug-PYX11-double-fill-of-a-float.md) | A float32 variable with the `_FillValue` 1e20 could not follow itself |
| [PYX19](bug-PYX19-times-since-year-one.md) | Dates were refused for a time since the year 1 with no calendar |
| [QRM3](bug-QRM3-other-history-called-joining.md) | Voters with another history were called "still joining" |
| [RBK1](bug-RBK1-second-drain-missed-a-reader.md) | A second drain missed a reader on a silent node |
| [RBK10](bug-RBK10-an-old-force-stuck.md) | An old `--force` counted for a later drain |
| [RBK12](bug-RBK12-drained-node-counted-as-capacity.md) | A drained node hid a full pool from its alert |
| [RBK2](bug-RBK2-jobs-failed-on-a-resumed-machine.md) | Jobs failed on a machine that Slurm had just resumed |
| [RBK3](bug-RBK3-handed-over-writes-were-not-topped-up.md) | Drains ignored a written view that had outlived a restart |
| [RBK4](bug-RBK4-healthy-ignored-open-writes.md) | `healthy` ignored writes that were not committed |
| [RBK5](bug-RBK5-undone-rename-joins-two-arrays.md) | An undone rename leaves two arrays joined |
| [RBK6](bug-RBK6-going-back-deleted-the-directory.md) | The documented way back from a failed upgrade deleted the directory |
| [RBK8](bug-RBK8-a-drive-died-in-an-idle-pool.md) | A drive that died in an idle pool counted as copies for five minutes |
| [RBK9](bug-RBK9-no-room-for-the-handover.md) | A clean restart with a full first drive killed the node's programs |
| [REC27](bug-REC27-a-write-before-its-append.md) | A part's write before the append of its rows was dropped |
| [REV6](bug-REV6-forbidden-names.md) | One name that netCDF forbids spoiled a whole file |
| [SEC33](bug-SEC33-mappings-of-a-workspace.md) | Many mappings of a workspace slowed other users' reads |
| [STO20](bug-STO20-a-hung-drive-in-the-third-domain.md) | A hung drive in the third failure domain refused commits for a minute |
| [STO21](bug-STO21-a-second-dir-took-the-directorys-room.md) | A second `dir` on the first one's file system took the directory's room |
| [TOL14](bug-TOL14-damaged-garbage-kept-a-pool-degraded.md) | Damaged garbage kept a rebuilt pool `degraded` |
| [TOL15](bug-TOL15-killed-backup-left-its-folder.md) | A killed backup left its hidden folder for good |
| [VW20](bug-VW20-a-failed-start-lost-the-spills.md) | A start that failed lost every spill |
| [VW21](bug-VW21-second-handover-grew-with-the-square.md) | A second clean restart got the node killed |
| [VW22](bug-VW22-memory-high-was-ignored.md) | A job's `memory.high` was ignored |
| [VW23](bug-VW23-copies-of-small-views-at-a-restart.md) | A clean restart killed a program that had many small views |
| [XR30](bug-XR30-times-that-differ-by-round-off.md) | Restart times that differed by round-off were stored twice |
| [XR31](bug-XR31-from-name-with-plain-seconds.md) | With `--from-name`, steps in plain seconds were stored twice |
| [XR32](bug-XR32-counter-hides-repeated-times.md) | A counter that started again hid repeated times |
| [XR33](bug-XR33-dropped-mesh.md) | `--drop mesh` let the parts of a mesh be joined |
| [XR34](bug-XR34-foreign-hdf5-types.md) | HDF5 types that netCDF lacks crashed an import, or were left out |
| [XR35](bug-XR35-forgotten-name.md) | A forgotten NAME made the last file the dataset's name |
| [XR36](bug-XR36-zip-with-backslashes.md) | A zip with backslashes imported no array |
| [XR37](bug-XR37-nczarr.md) | An NCZarr store's scalars got an axis, and its records became attributes |
| [XR38](bug-XR38-open-mfdataset.md) | `open_mfdataset` raised `NotFound` |
| [XR39](bug-XR39-empty-part-of-a-reversed-variable.md) | An empty part of a reversed variable raised `IndexError` |
| [XR40](bug-XR40-bounds-named-in-the-encoding.md) | With `decode_coords="all"`, bounds in plain days were not known as bounds |
| [XR41](bug-XR41-write-across-a-replacement.md) | A write that crossed `mode="w"` raised `NotFound` |
| [XR42](bug-XR42-masked-records.md) | Assigning a masked array of records raised `TypeError` |
| [XR43](bug-XR43-passing-snapshot-is-left.md) | A killed reader left its `.passing` snapshot |
| [XR44](bug-XR44-group-hides-a-file.md) | A stranger's group `ocean.nc` hid the mounted file of `ocean` |
| [PRG1](bug-PRG1-a-step-on-all-rows.md) | In C, a step on a range of all rows made it empty |
| [PRG12](bug-PRG12-a-digest-for-a-result.md) | `allreduce` gave a rank a digest for its result |
| [PRG2](bug-PRG2-a-stale-typemap.md) | A nested datatype got another type's layout |
| [APP10](bug-APP10-bad-disk-under-a-temporary.md) | A bad disk under spilled memory ended a job |
| [APP7](bug-APP7-failed-reads-ended-a-job.md) | A job ended when one node's reads failed (fixed in part) |
| [ARR1](bug-ARR1-counts-and-dates-of-writing.md) | A date of writing hid a restart's repeats |
| [ARR2](bug-ARR2-cold-starts-of-one-step-a-file.md) | A date that two cold starts shared was stored twice |
| [ARR3](bug-ARR3-names-refused-or-misordered.md) | Well-ordered names were refused, and others are misordered |
| [ARR4](bug-ARR4-named-appends-of-a-count.md) | Named appends of "seconds since start" lost their labels |
| [ARR6](bug-ARR6-the-whole-pool-as-a-tree.md) | `open_datatree("/")` raised `NotFound` |
| [ARR9](bug-ARR9-a-count-merged-other-days.md) | A count from an event merged different days again |
| [CHK10](bug-CHK10-a-twin-took-an-arrays-snapshots.md) | A restored twin takes over an array's snapshots |
| [DRN1](bug-DRN1-second-drain-under-a-new-leader.md) | A new leader ended a second drain under a reader |
| [DRN2](bug-DRN2-status-did-not-name-the-protocol.md) | `status` did not name another protocol as the cause |
| [DSF5](bug-DSF5-patterns-and-parallel-opening.md) | A forgotten name dropped files, and `parallel=True` found no dataset (fixed in part) |
| [DSF6](bug-DSF6-sparse-coordinate-had-no-checksum.md) | A variable was not restored beside its mostly unwritten coordinate |
| [HIS1](bug-HIS1-rank-on-a-stopping-node.md) | A rank was blamed for a node that was stopping |
| [JOB50](bug-JOB50-launchers-took-turns.md) | Two launchers took a job from each other until it ended |
| [JOB51](bug-JOB51-launcher-without-a-node.md) | A launcher without a node waited for ever, or reported success |
| [KN14](bug-KN14-restart-while-ranks-fetch-their-memory.md) | A restart broke a team whose ranks were fetching their shared memory (fixed in part) |
| [KN5](bug-KN5-veto.md) | A delayed write landed after `compute` had raised on a cluster |
| [LDR1](bug-LDR1-chmod-missed-an-unfreed-group.md) | `chmod` just after a large restore left snapshots open |
| [LDR2](bug-LDR2-parts-starved-a-batchs-end.md) | Parts that kept coming starved a batch's end |
| [LDR3](bug-LDR3-steps-went-on-after-a-failed-backup.md) | The runbook's steps went on after a failed backup |
| [LDR4](bug-LDR4-sigwait-got-the-librarys-signal.md) | `sigwait` returned the library's own signal |
| [LOG1](bug-LOG1-three-holders-away-for-seconds.md) | Three nodes that were away for seconds killed every reader of a view |
| [LOG2](bug-LOG2-a-restart-at-a-full-share.md) | A clean restart killed a program whose user had filled their share of the flash |
| [LOG3](bug-LOG3-frozen-pool-ended-a-job.md) | A job ended after all its pool's nodes were paused |
| [OPR1](bug-OPR1-backup-kept-a-groups-former-owner.md) | A backup of a snapshot gave a group back to its former owner |
| [OPR2](bug-OPR2-old-jobs-over-restored-arrays.md) | A job of 0.3.0 is carried on over a restored array |
| [OPR3](bug-OPR3-a-reused-name-inherited-an-unfreed-group.md) | What took a large deleted group's name inherited its snapshots |
| [OPR4](bug-OPR4-healthy-with-full-drives.md) | `status` said `healthy` while other files filled the drives |
| [OPR5](bug-OPR5-a-restore-showed-a-new-owner-old-values.md) | A restore showed a new owner old values |
| [OPR6](bug-OPR6-a-new-owners-write-opens-old-versions.md) | A new owner's first write opens old versions |
| [OPR7](bug-OPR7-a-rewrite-is-taken-for-a-restore.md) | A rewrite is taken for a restore |
| [OPR8](bug-OPR8-old-libraries-were-accepted.md) | Programs of an earlier build were not turned away |
| [PRG10](bug-PRG10-steps-that-the-launcher-missed.md) | A job with committed steps was said to have begun none |
| [PRG11](bug-PRG11-workers-of-a-rank.md) | A rank's workers escaped its rules |
| [PRG3](bug-PRG3-thread-in-sigwait.md) | A thread that was in `sigwait` died at its first fault (fixed in part) |
| [PRG4](bug-PRG4-overwritten-outputs.md) | A restart overwrote the output of committed steps |
| [PRG5](bug-PRG5-buffered-and-mapped-outputs.md) | Output that had not moved a file's date was lost |
| [PRG6](bug-PRG6-folder-cleared-by-another-rank.md) | One rank cleared the output of another |
| [PRG7](bug-PRG7-own-output-taken-for-an-input.md) | A job's own output was taken for a changed input (open) |
| [PRG8](bug-PRG8-false-alarms-about-outputs.md) | False alarms about output files |
| [PRG9](bug-PRG9-scattered-array-updated-twice.md) | A repeated task updated twice through a scattered array |
| [RBK7](bug-RBK7-last-machine-drained.md) | A team job failed when its last machine was drained |
| [REC30](bug-REC30-a-batch-ended-beside-its-append.md) | A batch that ended beside its append missed a write to the appended rows |
| [RLS3](bug-RLS3-the-demo-lacked-a-library.md) | `make demo` failed in a fresh clone |
| [RLS4](bug-RLS4-wheels-of-two-releases.md) | `make wheel` installed every wheel in `dist/` |
| [RLS5](bug-RLS5-login-machines-in-the-dashboard.md) | The dashboard counted login machines' caches as used flash |
| [RLS2](bug-RLS2-commands-without-the-python-package.md) | `saltpan backup` from a package died with Python's own error |
| [RLS7](bug-RLS7-the-deb-asked-for-too-new-a-glibc.md) | The `.deb` asked for glibc 2.34, and needs 2.28 |
| [RLS1](bug-RLS1-another-release-was-taken-for-a-bad-name.md) | A node of another release was taken for a bad name |
| [RLS6](bug-RLS6-old-programs-could-not-read-their-refusal.md) | Programs of 0.3 could not read why they were turned away |
| [RST1](bug-RST1-shorter-file-of-an-uncommitted-step.md) | A file that an uncommitted step left shorter counted as lost |
| [RST2](bug-RST2-listing-exempted-by-an-unlisted-name.md) | A name that a listing never has exempted it |
| [RST3](bug-RST3-input-made-by-an-earlier-step.md) | An input that an earlier step made was never compared |
| [RST4](bug-RST4-steps-that-go-back-to-a-record.md) | A step that first goes back to an earlier record is refused |
| [RST5](bug-RST5-records-written-outside-the-steps.md) | A record after a skipped loop overwrote the steps' |
| [RST8](bug-RST8-file-put-away-under-another-name.md) | A file that was put away counted as lost |
| [USE1](bug-USE1-in-place-operator-on-a-handle.md) | `temp -= climatology` wrote nothing |
| [USE3](bug-USE3-pattern-of-several-groups.md) | `--from-name` ordered files by the last of several groups |
| [USE4](bug-USE4-fromfile-ignores-errors.md) | `np.fromfile` gives values for a mounted file's lost bytes |
| [USE5](bug-USE5-counts-since-an-event.md) | "minutes since simulation start" made different days one step |
| [USE6](bug-USE6-counter-of-longer-strides.md) | A counter of 0, 24, 48 hid a repeated date |
| [USE7](bug-USE7-names-out-of-order.md) | `--from-name` put 0.5 before 0.25 |
| [USE8](bug-USE8-scalar-bytes-from-zarr.md) | A scalar byte string from Zarr could not be exported to netCDF-4 |
| [VW24](bug-VW24-a-stop-just-after-a-fork.md) | A child died if its node stopped just after the fork |
| [XR31](bug-XR31-restart-that-ends-early.md) | A restart that ended early was stored twice |
| [XR45](bug-XR45-import-of-an-open-file-crashed.md) | Importing a file that the program had open crashed |
| [XR46](bug-XR46-masks-in-deques-and-attributes.md) | A deque, an attribute or a fill value stored what was under a mask |
| [XR47](bug-XR47-setdefault-overwrote.md) | `attrs.setdefault` overwrote another handle's value |
| [XR48](bug-XR48-create-gave-another-array.md) | `create` gave the array that had replaced its own |
| [END](bug-END-imports-that-misread-labels.md) | Imports that misread labels |
| [A part's error](bug-a-parts-error-ended-its-batch.md) | A batch's end raised the error of a part |
| [FIN3](bug-FIN3-a-lost-abort-gives-a-deadlock.md) | A lost abort gives its thread a false `Deadlock` |
| [FNL6](bug-FNL6-a-users-calls-queue-on-one-node.md) | One user's small calls queue on one node (open) |
| [REC31](bug-REC31-a-copy-captures-a-node-that-lacks-members.md) | A copy captures a node that lacks some members |
| [REC32](bug-REC32-a-returning-voter-waited-to-join.md) | A voter that came back from a history that was given up did not join |
| [ARR8](bug-ARR8-a-repeated-task-fails-an-import.md) | A repeated Dask task fails an import |
| [ADT1](bug-ADT1-keys-vouched-for-rows-that-were-cut.md) | Keys vouched for rows that were cut |
| [K120](bug-K120-keys-did-not-survive-a-restore.md) | Keys did not survive a restore, a backup or a clone |
| [RKD8](bug-RKD8-a-rewriting-append-forgot-keys.md) | An append that rewrote a dataset forgot its arrays' keys |
| [RKD9](bug-RKD9-a-datasets-keys-went-with-its-first-variable.md) | A dataset's keys went with its first variable |
| [EXT4](bug-EXT4-a-step-of-the-clock-repeated-a-write.md) | A step of the leader's clock had a delayed write made twice |
| [K125](bug-K125-a-part-of-an-aborted-batch-was-committed.md) | A part of an aborted batch was said to be committed |
| [K119](bug-K119-dask-repeated-an-augmented-assignment.md) | Dask repeated `array[...] += 1` |
| [K121](bug-K121-joblibs-workers-filled-a-copy.md) | Joblib's workers filled a copy of a write view |
| [OTL7](bug-OTL7-a-delayed-write-passed-for-made-after-a-rollback.md) | A delayed write passed for made after a rollback |
| [CNN1](bug-CNN1-a-bfloat16-array-stored-garbage.md) | An array of bfloat16 stored garbage |
| [CNN2](bug-CNN2-xarray-ignored-attributes-that-were-bytes.md) | Xarray ignored attributes that were bytes |
| [OTL1](bug-OTL1-a-rollback-to-files-that-are-gone.md) | A rollback replaced sound values by ones whose files were gone |
| [OTL2](bug-OTL2-labels-that-were-away-counted-as-equal.md) | Labels that were away counted as equal |
| [OTL3](bug-OTL3-a-snapshots-backup-lacked-an-array.md) | The backup of a user's snapshot lacked an array in silence |
| [OTL4](bug-OTL4-a-backup-claimed-anothers-jobs.md) | A user's backup could claim the name of another's jobs |
| [OTL5](bug-OTL5-a-refused-restore-blocked-job-names.md) | A refused restore blocked the names of jobs |
| [OTL8](bug-OTL8-ragged-samples-changed-stations.md) | A restore gave a ragged array's samples to other stations |
| [OTL9](bug-OTL9-a-rollback-changed-a-projection.md) | A rollback changed the projection of a newer variable |
| [OTL10](bug-OTL10-coordinates-named-by-a-path.md) | A restore missed coordinates that are named by a path |
| [OTL14](bug-OTL14-a-closed-coordinate-was-not-missed.md) | A snapshot that lacked a closed coordinate relabelled |
| [TRY2](bug-TRY2-a-key-was-judged-by-one-array.md) | A key of two arrays was judged by one |
| [TRY4](bug-TRY4-an-update-was-judged-by-its-repeat.md) | A keyed update was judged by the rows of its repeat |
| [TRY6](bug-TRY6-a-second-cut-took-a-part-for-the-whole.md) | A key that was cut in part was doubled after a second cut |
| [TRY7](bug-TRY7-a-table-was-closed-with-others-keys.md) | A table with a colleague's keys was closed |
| [TRY8](bug-TRY8-a-rewrite-dropped-private-keys.md) | A colleague's append dropped the owner's keys |
| [TRY9](bug-TRY9-an-old-receipt-cleared-a-doubt.md) | A restored dataset's keyed steps were all doubled after a cut |
| [TRY16](bug-TRY16-one-dimensions-key-served-another.md) | A key of one dimension served for another |
| [BRK3](bug-BRK3-keys-outlived-a-rollback-before-finalize.md) | Before finalize, a dataset's keys outlived its rollback |
| [FLT1](bug-FLT1-a-field-that-was-gone.md) | The backup of a snapshot crashed if an array was newer |
| [FLT2](bug-FLT2-a-term-could-not-go-back.md) | A field that was saved alone could not be rolled back |
| [FLT4](bug-FLT4-a-copy-inherited-the-wrong-use.md) | A copy inherited the wrong use of a key |
| [FLT8](bug-FLT8-a-copy-hid-the-keys-of-0-4.md) | A copy of one variable hid the keys of 0.4 |
| [FLT10](bug-FLT10-counts-in-the-group-above.md) | A restore missed a ragged array's counts in the group above |
| [FLT11](bug-FLT11-an-integer-scale-with-a-fill-value.md) | An integer scale with a fill value could not be read |
| [FLT12](bug-FLT12-a-lone-scale-rounded-times.md) | Times with a scale and no offset were rounded |

The designs and checks that several of them share:

- [A dataset is a group: the Python side](datasets-as-groups.md)
- [Three suspicions about the client](client-loose-ends.md)
- [Pages of a spill that are dropped with the library unaware](dropped-pages.md)
- [Two histories of one directory](histories.md)
- [Consent and addresses: no second history answers](consent-and-addresses.md)
- [A rebuild reports, and waits](rebuild-reports-and-waits.md)
- [A trial of resuming, rebuilding and upgrading](trial-of-the-pool.md)
- [A trial of spills, the fill value and MPI's datatypes](trial-of-memory.md)
- [A process that spills is refused guards](guards.md)
- [A pending call keeps its datatype as plain data](typemaps.md)
- [The pool as files](mount.md)
- [Many points in one call](vindex.md)
- [The new data path and commits by node, timed together](timed-together.md)
- [A late task changes nothing](late-tasks.md)
- [Tests that were loosened after they failed](loosened-tests.md)
- [Needless refusals](needless-refusals.md)
- [One change to a dataset is one commit](one-commit.md)
- [A second reading of the change that followed `817c83f`](reading-the-speed-work.md)
- [Loose ends of security: suspicions, the libraries, and two promises](security-loose-ends.md)
- [SEC36: a user who keeps pages can get a busy one refused in their place](shifted-blame.md)
- [Who came first under a name does not say whose the dataset is](who-came-first.md)
- [Does format 8 sync all that a confirmed commit needs?](power-cuts-on-format-8.md)
- [20,000 new seeds before release 0.3](seeds-0.3.md)
- [Checking a restart](checking-a-restart.md)
- [Waits that wake only for their own range](exact-waits.md)
- [Format 9 only adds to format 8](format-9.md)
- [Late appends](late-appends.md)
- [Exports and backups on every core and node](parallel-export.md)
- [Voters that pass the lead round](passing-the-lead-round.md)
- [Pinning a tree](pinning-a-tree.md)
- [How does a dataset know what it has taken in?](repeats-by-value.md)
- [Room for the replica](room-for-the-replica.md)
- [An array that replaces another is the same array](successions.md)
- [What each set of testers found](testers.md)
- [What a plan has read is a condition of its commit](what-a-plan-has-read.md)
- [What labels a value](what-labels-a-value.md)
- [A read through the mount is whole, or its program hears of it](whole-reads.md)
- [Dask's work leaves a node that cannot serve it](dask-failover.md)
- [The inputs of a job](inputs-of-a-job.md)
- [Which array a restored copy is](restored-identity.md)
- [One place says what is safe](what-is-safe.md)
- [What the fixes cost the campaign](what-the-fixes-cost.md)
- [Where the documents contradicted each other](contradictions-in-the-documents.md)
- [Figures that later ones have replaced](earlier-results.md)
- [Further attempts at the open holes](further-attempts-at-security.md)
- [Leads on datasets, imports and the mount](leads-on-datasets.md)
- [Crashes of programs that stay open](open-crashes-of-programs.md)
- [Refusals that remain, and leads in the core](refusals-that-remain.md)
- [Restores that a limit still refuses, and two leads about operators' commands](restores-and-limits-left-open.md)
- [Failures that had no known cause](unexplained-failures.md)
- [Leads on drives and the drain hook](leads-on-drives.md)
- [Leads on launchers](leads-on-launchers.md)
- [Tests for six bugs that had none](showing-six-admitted-bugs.md)
- [The first testers' scripts, run again](the-first-testers-scripts-again.md)
- [A test that waited for another test's pin](a-pin-that-would-not-go.md)
- [Two alarms of the record checker](two-alarms-of-the-record.md)
- [Serving a dataset over HTTP](serving.md)
- [Nodes that only run programs](programs-only-nodes.md)
