# The journal

One file for each design decision: the problem, the options and their numbers, the choice, and the
wrong guesses. An entry describes the code as it was then; [docs/](../docs/architecture.md) describes it
as it is. Raw figures are in [bench/results](../bench/results). A study that an entry names and that is no longer in
the tree can be run from commit `55469ab`, or if it is not there, from `e0b3aff`.

## Transactions and the directory

| Entry | The question |
|---|---|
| [commit-protocol](commit-protocol.md) | How is a commit saved, atomic, fenced and over in 10 s? |
| [small-commits](small-commits.md) | Where does the time of a 4 KiB commit go? |
| [versioned-map](versioned-map.md) | How is a map of a million entries kept at many versions? |
| [series](series.md) | How does the map of 60 TB become a thousand entries? |
| [range-locks](range-locks.md) | How are locks exact to the byte, fair, and cheap? |
| [bounded-work](bounded-work.md) | How is the work of any log entry bounded, and shared among users? |
| [fairness](fairness.md) | Which few mechanisms keep one user from crowding out another? |
| [one-entry-writes](one-entry-writes.md) | How does `a[i] = x` take one log entry, and what limits small commits? |
| [series-lookups](series-lookups.md) | How do lookups stay fast while small commits make new versions? |
| [failover](failover.md) | Why did a failover grow with the pool? |
| [lossy-leaders](lossy-leaders.md) | Why did one run in a hundred stall for over 3 s? |
| [map-slices](map-slices.md) | How do lookups survive thousands of commits a second? |
| [waiting-for-memory](waiting-for-memory.md) | Where do a small commit's 30 µs go, and a small update's? |
| [tiles](tiles.md) | How is a tile of a million rows one entry of the map, and its halo cheap to read? |
| [cuts](cuts.md) | How do tiles land on other writes without ever being refused? |
| [overlays](overlays.md) | How do a thousand ranks commit tiles over slabs without a million cuts? |
| [pages-in-several-answers](pages-in-several-answers.md) | Why did a few pages of a field of 3,000 tiles read as zeros? |
| [collection](collection.md) | When may an old version go, if reads are not logged? |
| [consensus-library](consensus-library.md) | Which Raft library, and what is built around it? |
| [staying-on-raft](staying-on-raft.md) | Is `raft` 0.7 still the right library, given its advisories? |
| [directory-scale](directory-scale.md) | Does one directory carry 60 TB and 512 nodes? |
| [returning-voters](returning-voters.md) | How does a voter come back, when its disk may be old? |
| [batches](batches.md) | How do 1,000 parts appear at one version, if each log entry may do only so much? |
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
| [disk-queues](disk-queues.md) | Threads or io_uring, how deep a queue, and what does a holder's processor do? |
| [layout](layout.md) | Three copies, or Reed–Solomon? |
| [local-layouts](local-layouts.md) | A local copy, or parity groups: how do a writer's bytes stay on its node? |
| [shard-cache](shard-cache.md) | Why did parity groups go, and why is the local copy only a cache? |
| [full-wire](full-wire.md) | Where does a stripe wait, and when does `auto` cache it? |
| [shards-lost-before-the-commit](shards-lost-before-the-commit.md) | What if a holder loses a shard while its transaction is open? |
| [format-2](format-2.md) | What becomes of a pool that 0.1 wrote? |
| [compression](compression.md) | How are numeric fields made smaller, cheaply and without loss? |
| [pco](pco.md) | Should a library replace our codec? |
| [frame-index](frame-index.md) | How is a frame found, without padding and without the directory? |
| [placement](placement.md) | Where do shards go, so that storms spread and few triple losses matter? |
| [storm](storm.md) | What happens when 1,000 writers end at once? |
| [storm-tails](storm-tails.md) | Why was a storm uneven, and why were its slowest end calls long? |
| [short-of-flash](short-of-flash.md) | Is a slow disk still worth going round when flash is short? |
| [in-flight-budgets](in-flight-budgets.md) | Why six budgets of bytes in flight, and not three? |
| [hot-reads](hot-reads.md) | How do all nodes read one fresh range? |
| [network](network.md) | How do nodes prove the key, share sockets, and tell busy from frozen? |

## Memory and views

| Entry | The question |
|---|---|
| [view-mechanism](view-mechanism.md) | How does a flat view get and lose its blocks, without privilege? |
| [views-and-the-process](views-and-the-process.md) | How does a view stay right beside RDMA, `closerange` and `fork`? |
| [fork-copy-on-write](fork-copy-on-write.md) | How does a forked child keep bytes that its parent overwrites and never commits? |
| [system-calls-on-views](system-calls-on-views.md) | How can a view be handed to anything, and any allocation spill? |
| [mpi-on-views](mpi-on-views.md) | How is every MPI call made right on a view? |
| [any-order](any-order.md) | How does a view serve a walk along time, or random points, without a cliff? |
| [many-threads](many-threads.md) | How does one pager keep up with many threads, on a large node and on a small one? |
| [paging-floor](paging-floor.md) | How does one predictor serve any nest of loops, and never do much worse than none? |
| [paging-credit](paging-credit.md) | How can a pager that sees no hits bound what its guesses cost? |
| [open-compaction](open-compaction.md) | What keeps a transaction that overwrites itself from filling the flash? |
| [view-window](view-window.md) | Which blocks does a view keep mapped? |
| [memory-budget](memory-budget.md) | How do a node and its programs share one cap? |
| [read-path](read-path.md) | How does a block get from flash to a program with the least work? Why was one sweep slow? |
| [eviction](eviction.md) | What is evicted, when LRU hits nothing? |
| [random-reads](random-reads.md) | What should the cache keep when reads come in no order? |
| [pooled-memory](pooled-memory.md) | How does a job use the memory of idle nodes? |
| [numpy-temporaries](numpy-temporaries.md) | Where does `x.std()` put its temporary? |
| [heap-claims](heap-claims.md) | How is nothing spilled of a program that fits, and nothing killed that does not? |

## Tools

| Entry | The question |
|---|---|
| [datasets](datasets.md) | How do netCDF, Zarr and xarray map onto arrays? |
| [joining-files](joining-files.md) | How are thousands of files loaded as one dataset, by many processes? |
| [read-back-rule](read-back-rule.md) | What makes a join or an append right, whatever the files' encodings? |
| [housekeeping](housekeeping.md) | How do dates, shortening, restoring and backups work, and who frees a dead import? |
| [small-files](small-files.md) | Why were many small files slow to import, and a Zarr export slow to write? |
| [ordinary-programs](ordinary-programs.md) | Do programs that we did not write run unchanged, and how fast? |
| [fancy-indexing](fancy-indexing.md) | How can points in no order cost less than a round trip each, and what does one cost? |
| [fill-value](fill-value.md) | How does the map tell unwritten bytes from written zeros? |
| [xarray-writes](xarray-writes.md) | How do we stop finding wrong values in the conversions for xarray? |
| [stand-ins-and-status](stand-ins-and-status.md) | How do `up` and `status` avoid hopeful answers? |
| [slurm](slurm.md) | What did the Slurm files do under a real Slurm? |
| [job-reports](job-reports.md) | How does a user learn what a job cost, and an operator whose lock it is? |
| [key-rotation](key-rotation.md) | How does the key change while the pool runs? |
| [wheel-and-site](wheel-and-site.md) | How is saltpan installed, and where is it read about? |

## Checking

| Entry | The question |
|---|---|
| [simulation](simulation.md) | How does a whole pool run in one thread, from a seed? |
| [simulation-bugs](simulation-bugs.md) | What did that find? |
| [model-checking](model-checking.md) | Does every order of a commit, a repair and two losses keep the promises? |
| [history-checker](history-checker.md) | How are real processes held to the promises, with a small record? |
| [checking-crossing-writes](checking-crossing-writes.md) | Do overlays, assignments, truncation and restoring keep the promises while nodes fail? |
| [checking-0.2](checking-0.2.md) | What did the hours of faults and 50,000 new seeds find in the finished code? |
| [hostile-user-fuzzer](hostile-user-fuzzer.md) | How do we look for valid calls by which one user harms another? |
| [snapshots-and-names](snapshots-and-names.md) | How did a snapshot show a state that never existed? |
| [trials-of-0.2](trials-of-0.2.md) | What did fresh testers find, and which rules were wrong? |
| [audit](audit.md) | What did a stranger find by reading it all, and by using it? |
| [last-reading](last-reading.md) | What did one more reading and trial find, after every checker had passed? |
| [less-source](less-source.md) | What can be removed, and what makes CI slow? |
| [search-trial](search-trial.md) | Can a newcomer find ten mechanisms by searching for their usual names? |

## Measuring

| Entry | The question |
|---|---|
| [campaign](campaign.md) | How does the main job get exact answers on any number of ranks? |
| [baseline](baseline.md) | What did the first complete version take? |
| [bottlenecks](bottlenecks.md) | What held the campaign back, and in which order did it fall? |
| [scaling](scaling.md) | Does the campaign slow down from 8 nodes to 512? |
| [yardsticks](yardsticks.md) | How were the peers made as fast as they can be, and how far are they and the hardware's limit from 0.2? |
| [scale-model](scale-model.md) | How does a job of 1,000 ranks and a million stripes run on one machine? |

Older entries keep the words of their day; the [glossary](glossary.md) has the present ones.
