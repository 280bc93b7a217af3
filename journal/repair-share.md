# A fifth of the bandwidth for repair (KN26), and the scrub's rate

**Problem.** While any program anywhere had begun anything in the last second, each node could be the source of [one task](repair-pacing.md). In a pool of ten, all stripes share their sources, so
that was one task in all: 8 MiB/s beside sweeps of 500 to 1,100. A read of one byte ten times a second made a repair 28 times as long.

| Option | Verdict |
|---|---|
| A larger constant, such as 32 ÷ 5 | The share would depend on how many calls the programs keep queued. Not built. |
| Full speed for a fifth of the time | Small commits would see all of the delay, in bursts. Not built. |
| A quarter of the programs' bytes | Beside a light program it crawls, although the disks are idle. Not built. |
| **A window that follows the measured rates** | Chosen. |

Heartbeats count the bytes of programs and of repair. The bandwidth is taken to be the highest sum that was lately seen, for each node; it halves in half a minute.
Twice a second the window grows by a third if repair has under 22% of that, and shrinks in proportion above 33%. Programs that use under a sixteenth do not slow repair at all.
Repair's rate is divided by the holders that it uses, and the programs' by all nodes, or in a large pool a fifth of the total would be more than one node's partners have.

Rebalancing, homing and widening keep their one task. Drains go with repair. Small commits beside a repair at full speed are left to the holders' pacing of bulk writes.

In simulation, a program that reads one byte no longer slows repair (`a_program_that_moves_no_data_does_not_slow_repair`). In a model of disks that serve their queues evenly, repair gets 20 to 34% beside 4 to 64 queued calls.

`bench/repair.py --sweepers 4 --mib 1024`, once, on 32 cores at a load of about 100: repair moved 124 MiB/s beside the programs' 773, which is 14%, and **under the fifth**.
That repair took only 5.8 s, which includes the start of the command and the window's growth from 2. The build before it could not run with this client, so the 8 MiB/s above are from another run.

## Terabytes

`bench/terabytes.py --tb 0.5`, on ten nodes of 1 GiB at a load of 100 to 160. The 4,988 extents were 6+2 stripes, on 310 MiB of disk, and the directory took 464 KiB. Every stamp was right.

| Write | Sweep | Restart of all | Repair after two nodes are destroyed | Check |
|--:|--:|--:|--:|--:|
| 28 s | 70 s | 2.5 s | 5.5 s | 76 s |

The data shrinks over a thousand times, so its extents are far below the 512 KiB from which one is cut into a stripe, and would be three copies. The setting `coded_from` lowers that size, and the benchmark sets it to 8 KiB
so that it tests stripes. It is not the default because a small extent's cost lies in the number of writes, and a stripe takes eight or more where copies take three. Its cost on real small writes was not measured.

**60 TB was not run.** It would take 39 GB of disk, and at these rates six hours. The data shows nothing of the rates of disks and links, nor of how long a real repair takes.

## The scrub

At 16 MiB/s a pass took 17 hours for each TB. The rate now follows the bytes held, for a pass a day: 49 MiB/s at 4 TiB, and 364 at 30. The scrub rests at least as long as each
read took, so a busy drive keeps half of its time and the pass takes longer. That is arithmetic and a unit test; no large drive was at hand.
