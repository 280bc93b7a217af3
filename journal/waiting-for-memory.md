# The leader's thread waits for memory

**Problem.** 512 nodes made 23,000 to 30,000 small commits a second, against an aim of 50,000. The leader's thread took 30 µs for each, with a
flat profile ([one-entry-writes](one-entry-writes.md)). The plan was to take encoding, replies and freeing off that thread, or to apply beside Raft.

**A profile by callers said otherwise.** It is of five real voters under the heartbeats and Zipf commits of 512 made-up nodes, on the map of 60 TB.
Its raw output, and that of the trials below, was lost with the machine.

| Share of the leader's thread | |
|---|--:|
| Applying the commit: the map, the table of series, the holders' index, the outcome | 50% |
| Collecting the entry that it replaced | 17% |
| Decoding | 4% |
| Raft's messages, four times encoded | 9% |
| Replies, writing the log and freeing it | 8% |
| Heartbeats, ticks and waking | 12% |

The last row does not grow with the load. So applying beside Raft could give a quarter more at best, and **was not built**. The profile had
looked flat because a commit visits a dozen trees, and misses the cache in each. Batching the replies would save under 3%: those that are ready together
already share a system call.

So we timed the directory alone. The machine was busy, so the builds that were compared shared one core at the same time.

| Try | Time for a commit | Kept |
|---|--:|---|
| A larger cache in `malloc` | 0.96 | No |
| Series ids in order of time | 0.91; 0.96 with mimalloc | No |
| Huge pages under `malloc` | 0.75 | No: glibc takes that only from the environment, and for every thread |
| mimalloc without huge pages | 0.84 | |
| **mimalloc with them** | **0.66** | Yes |
| Leaves of 32 items instead of 64 | 0.98 | No |
| Searching a leaf in two rounds of eight reads, instead of six reads in a row | 0.92 | Yes |
| Holders' sets inline, with fewer allocations, and the next row's change | 0.99 | Yes |
| A frozen copy shares the transactions' last answers | The pause for a snapshot halves, from 22 ms | Yes |

mimalloc keeps megabytes for each thread, and huge pages round that up, which a node of 256 MiB cannot spare. So only one thread uses it, for blocks up to 8 KiB,
on nodes of 1 GiB or more, once the directory has 4 MiB. Every `free` in the process pays a look-up for that, 0.2% of a busy node's time.

Two changes are to Raft's turns. A turn applies for 2 ms instead of 10, since a user has only 15 ms of work in the log, and a follower that is applying
does not answer. And followers learn of a quick commit with the next entries, if there are any, instead of in four messages and four answers of its own.
Doing that for all entries would have made the followers start on a slow one only when the leader had finished it.

## End to end: little gained, and a worse tail

On one idle machine, with 32 nodes whose pool was in memory, the map of a million stripes, and 128 clients. Three runs each, in turn ([raw](../bench/results/directory-one-machine.txt)).

| | Before, `817c83f` | After, `6b6d655` | Aim |
|---|--:|--:|--:|
| Small commits, thousands a second | 10.9, 11.1, 10.4 | 11.3, 10.9, 11.2 | 50 |
| The leader's thread for each, µs | 45, 46, 47 | 40, 42, 40 | |
| At half that load: the median, ms | 7.8, 7.9, 7.7 | 14.2, 12.7, 10.8 | |
| … the slowest 1%, ms | 72, 52, 42 | **176, 139, 126** | 50 |

The leader's thread was under half busy, so this machine cannot show its limit. It saves about a ninth for each commit, and nothing suggests that 512 nodes would now reach 50,000.

**The tail at half load got worse, and we do not know why.** The two builds differ by much more than this entry's changes, and were not bisected. With a quarter of the stripes, on a busy machine, the tail
was 13 to 18 ms in four runs, against 16 to 32 before. So it needs the large map, and is not a cost of every turn. The suspects are the directory's snapshots, and compaction,
which runs beside that phase: the newer build commits more in the phases before it, and so leaves both more to do.

## Small updates, and one commit at a time: missed

`bench/mixed.py --cases updates` took 1.1 times as long as at 0.1, against an aim of 0.8. An update is 28 messages, 19 writes and 5 reads of the one disk, and
5 ms of the eight nodes' processor time. Parking and waking threads is 29% of that and sockets 15%; the directory is 12%, on five voters together. With the pool
in memory instead of on the disk it is only a third faster. No one thing is in the way.

| Try | What it saves | Time |
|---|---|---|
| Propose nothing while a small batch is uncommitted | 15% of the writes, 5 to 10% of the processor time | Slower in six pairs of nine |
| Holders keep small shards in memory | 58% of the reads | Slower in two of three |
| Both, and followers never told of a commit by itself | 20% of the processor time | 0.77, 0.85, 0.84; but a program that waits at a follower wakes up to 100 ms late |
| The fifth voter syncs only every 50 ms | 7% of the writes | 0.86, 0.84, 0.84; but then one slow voter holds up every commit |

The machine's host was busy that hour, and runs of one build differed by half, so these ratios are rough. None would reach the aim, and the two that gain
pay with slack that a real pool needs, for the sake of eight nodes on one disk. None was kept. None made a clear difference to a lone 4 KiB commit either.
What would is fewer syncs in a row: an update's lock without a log entry, or a small write's bytes inside its commit record. The first breaks the promise that
a failover harms no running program. The second puts data into the directory's memory.
