# What is kept, and repaired, for an absent node

**Problem.** A node that loses its lease may have programs that come back, so their versions are kept. That was one bound for the pool: every version that existed at the
latest lapse. It cost twice.

- Crashes in a row kept every version, since each lapse kept what the last one had: 17.4 copies of a swept array after 14 crashes in 33 s.
- After two kills every extent has no loss to spare, so repair rebuilt those versions urgently, beside the restarted job, for programs that were dead.

## Which versions

Reads are not logged. The leader knows only a node's last report: a horizon, and pins behind it. Whatever came after that report can have been at any version from the horizon on.

| Option | Verdict |
|---|---|
| A bound for each node | No gain. A lapse still keeps all that exists, and so all that is kept for the others. |
| The last report in the `Lapse` entry | A restarted process's `Join` is a lapse too, and the leader does not write that. |
| **A window for each lapse, which starts wide and which the leader narrows** | Chosen. A lapse keeps what a live node with that report would have kept, up to the lapse. |
| Start from the last collection's horizon and pins, which are in the log | It would need no report, but misses a pin on an old version that was secured since. Not built. |
| Keep only the ranges that were open | Not built, see below. |

A leader that has no report, because the last leader was lost too, keeps everything as before. The version of an open batch is always kept, since a part reads it without reporting that first.

**Ranges.** A report could name ranges, but a begin after it could have had any. To rule that out, a read of a new range would have to wait for a log entry.
And a version is whole as long as its epoch is on record: maps are cached on nodes by version and then advanced, so a version with holes could be read as zeros. That is a wrong answer,
risked for flash that a commit can already take back within two seconds. In the campaign it would have kept a quarter of one field where two fields are kept.

## For which job

A job under `saltpan run` is fenced by the attributes of its record, so the directory can tell that an attempt has ended. It only lacks who was reading.
A node whose holders are all of one attempt now logs that, once. Any other program takes it back, by one more entry, before its begin; the node then waits 3 s before it says so again.
Heartbeats would have been cheaper, but are lost with the leader. If the node is heard after the attempt has ended, the word is void, so a process that outlives its job is safe.

For other jobs nothing is known. The plain campaign's ranks on the dead nodes are, for the pool, programs that wait for a restart. Stand-ins could look for their pids, but real machines could not, so that was not built.

## What is repaired

| Rule | Why |
|---|---|
| Nothing that only absent nodes keep, if its holders are merely away | Its readers are mostly dead. One that returns brings its node's shards with it. `status` leaves such bytes out, or every wait for repair would last five minutes. |
| Bytes under a held lock wait 10 s, and not 3 | The restarted sweep is replacing them. For a repair of 1,000 s that adds 0.7% to [the time at risk](repair-grace.md). |

The price of the first: such a version survives two absent holders in all, where repair used to renew that. A drain still moves it, and a shard that its holder has lost is still rebuilt.

**What failed.** The simulation's seed 50102153 lost two nodes for good, and later a third node's shard. Such a version was then beyond repair, and its last shard held a drain up for five minutes.
Now an array whose kept version is lost, and in a drain's way, is released.

## Measured

The first two tables have one run each, on 32 cores at a load of 50 to 180, so only the counts mean anything. Every answer was right.

| Fourteen crashes in 33 s, beside 16 ranks that sweep an array | Most copies on flash |
|---|--:|
| One bound | 17.4, and rising |
| A window for each lapse | 6.8, and level from the fourth crash on |

| `saltpan bench campaign --sweeps 10 --field 2GiB --memory 128MiB --kill-two` | GB repaired | GB written to flash in the stencil |
|---|--:|--:|
| Before | 4.30 | 18.5 |
| Nothing that only absent nodes keep | 2.08 | 16.9 |
| And locked bytes wait | 0.96 | 15.4 |

The last row ran at a lower load, with shorter sweeps, which by itself leaves less to repair. With `--team`, at a load of 160, 3.8 GB were repaired: the restarted sweeps were so slow that both fields were still current.

The whole campaign at `a8c09bac`, in turn on a machine of 32 AMD EPYC cores that ran nothing else. The build before was not run beside it; it had taken 58 s against 48, and repaired 8.4 GB.

| Pair | Undisturbed, s | `--kill-two`, s | Ratio | GB repaired | Seconds that the host stole |
|---|--:|--:|--:|--:|--:|
| First | 52.8 | 67.1 | 1.27 | 1.2 | 36; 8 |
| Second | 57.7 | 57.9 | 1.00 | 1.5 | 2; 1 |

**The aim of 1.1 is not shown.** The mean is 1.13, and the disk's stalls are larger than the effect: the second undisturbed run had a stall of its own in sweeps 12 to 15.
From the kill to the stencil's end took 29 and 19 s, where the undisturbed runs' last 15 sweeps took 16 and 17. In the first pair ten sweeps were slow after the kill, long after repair could matter.
That fits the two fields that are still kept, which make the files grow, but I did not measure it. The disk's stall threshold was not measured either.

What a kill still costs, in the small runs: the sweeps added up to 2.3 to 2.6 s less than the stencil, for the half sweep that is lost, the election and the restart. The first sweep after it took 1.3 to 1.6 times the usual, for reads that are decoded.
Six nodes then write 4+2, which is an eighth more, and have a quarter fewer ranks and less cache.
