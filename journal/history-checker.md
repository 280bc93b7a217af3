# The history checker

**Problem.** The [simulation](simulation.md) does not run the client, the gateway, the sockets or a real
disk, and its checker was written with the code, so it may share the code's mistakes. `tests/history/` was
written from the documents alone. It uses only the Python package and the `saltpan` command, against real
processes. [tests/README.md](../tests/README.md#the-history-checker) has the commands.

The design and the first three bugs are told from the code and its commits. No other design was measured.

## Checking gigabytes with a small record

A record of every byte read would be as large as the traffic. Instead each transaction draws a random
*stamp*, and stores `stamp * odd(place)` in each element. A reader multiplies by the inverse: it gets the
writer's stamp, zero for zeros, and noise for bytes from any other place. It records only a checksum of
the stamps, and whose they were. 12 GB of traffic left 49 MB of record, which takes 10 s to check.

## No search for an order

The pool names a version for each begin and commit. That is only its claim, so `checks/order.py` holds it
to the clock, and `checks/contents.py` replays the commits in that order and compares every read. A false
claim can fail a run, but cannot pass one. A commit whose caller never heard back has no known version.
It *floats*, until a read, a lock or an `outcome` pins it down.

The catalog gives no versions. So each of its clients changes only a *shelf* of names of its own, one change
at a time, and looks at everyone's: a look must match the state after one of the changes that it overlapped.
A snapshot's reads are replayed like any others, and held to the clock as of its creation.

## A pool that always fails would pass

So every error needs an excuse. Lost bytes, a failure inside a transaction or a dead program need the caller's
own node to have been struck, or more than two. A begin or a commit may be turned down during any fault, and
never without one. Two probes on each node measure what the mixed load would hide. The *pulse* commits a cell
that nobody else locks, and its gaps are the pool's stalls. The *ring* holds locks that both neighbours want,
so nodes fail with waiters behind them. Faults come in episodes, and the next starts when status says that the
pool is protected: a status that lies loses data, and is caught.

## It hardly used the caches

I had assumed that a skewed load would. The nodes' counters showed otherwise: the clients took nearly all of a node's
128 MiB, 4% of the bytes read came from memory, and none from a compressed copy or a peer's memory, which only repeated
sweeps use. `--sweeper` and `--memory` add those. CI runs without them.

## It can fail

`tests/faults/test_history_checks.py` breaks each promise in a doctored record. `make test-planted` plants bugs
in real nodes (`bench/results/history-planted.txt`):

| Planted | Violations | Transactions |
|---|---|--:|
| A writer without a lease still commits | 3 of *Serialized*, 3 of locks not freed | 19,596 |
| A begin trusts any voter | 70 of *Visible* | 15,031 |
| Lost bytes read as zeros | 19 of *Loud*, 16 of *Saved* or *Visible* | 18,621 |
| Versions are collected under readers | 11 transactions or programs harmed | 22,832 |

The fifth, acknowledging before the sync, cannot show there: a killed process loses nothing that the kernel
has. The simulation's disks do lose unsynced writes, and `sim::acknowledging_before_the_sync_is_caught`
catches it in CI, as a `RangeLost` with no excuse.

## What it found

1. **Zeros from a write-only range** (`0733d13`). Copy calls read the bytes that the transaction had not
   written as zeros, though the commit keeps their old value. That is now an error.
2. **One bad link took a node out of service** (`d6930c2`). Cut off from the leader alone, it lost its lease
   and could not rejoin. Its calls now go through a voter.
3. **A stranded writer kept its locks** (`2d32a58`). This was the price of 2: a node that reaches one voter
   now keeps its lease, but cannot protect anything, and each of its commits held its range for 8 s. After
   2 s of that, its writes were made to fail at once (but see 6).
4. **So did a stranded reader** (`a5c21e6`). An `update` must read first, and a read keeps trying for a
   minute, since its failure kills a program with a view. CI showed it once. With
   `--faults partial,one-voter --workers 1 --seconds 200`, ring locks were held for as long as the cut lasted,
   up to 15.0 s; after the fix, 7.1 s. Failing the read would have killed the program, and giving up the
   lease would have refused all the node's writers. So only that transaction gives up its locks, while its
   read goes on. My first version went by the peers that the node *suspects*; but a holder that lags by half
   a second is a suspect, so a busy pool might have refused commits with no fault at all. It goes by
   connections that failed. A later run still showed 9.0 s, as the reader took 2 s to find each of three
   copies silent, so a stalled writer now calls all the holders at once.
5. **`create_snapshot` could raise `Unavailable` after making the snapshot** (`e94f165`), if the node died
   between that and opening it. This was found while writing the catalog's client, not by a run.
6. **A commit was refused after the links were back**, twice in 46 episodes, while status said healthy. The
   network takes up to a second to notice, and the fix for 3 went by what the node had seen before. Each
   write now waits 1.5 s of its own, which is also less code.
7. **Bytes were called lost with only two nodes struck**, for 20 ms, once in 47 episodes aimed at partial cuts.
   The *leader* had been cut off from five nodes and kept its quorum. They tried the voters of 2 in turn, and
   every call that was overdue moved the turn on, also from a voter that worked. Meanwhile the leader took their
   silence for death, and ended three sound nodes' leases. Now a node tries all the voters at once with a
   harmless poll, and the leader asks the other voters before it ends a lease early. A test of just this failed
   on 15 of 24 seeds before. The simulation cannot have seen it: it excuses any ragged partition as an outage.
8. **A node stopped serving large reads for good, while status said healthy** (`ab60714`). The run *passed*. I found it by
   listing its longest transactions: two reads of scratch bytes had failed after a minute, and all other nodes had reads
   of just 6.0 s, which is how long a reader waits before it works round a holder. That began when node 1 woke from a pause
   in which three of its readers had died, and lasted the 68 s until its next restart. A reply counts against the holder's
   budget until it is sent. Once its connection has ended, the channel keeps it until that connection's last handler is done,
   and those were waiting for the budget. Such a node is a third loss that nobody knows of. The channel is now emptied as
   replies come. The simulation has a network of its own, and could not see this. My first tests froze the holder for
   0.5 to 0.7 s and passed; with 0.9 to 2 s, four runs of four failed.

## Where the checker was wrong

- A frozen client died of SIGHUP, as a stopped process does when the shell that started its process group ends.
  Clients now have sessions of their own.
- The first run on eight machines **failed**, with 95 unexcused `NoSpace` from the ninth minute on. Each power cut made
  the catalog's clients abandon a snapshot. The 60 of them held the directory at 252,874 map entries, all its memory;
  deleting them left 616. Refusing was right, but the guide had said that a snapshot costs only flash, and is corrected.
- My first cure deleted whatever snapshots a client found, and a reviewer saw that this would erase one that should not
  exist before the audit could notice. Now the listing is on record first, and each node's oldest stays to the end.
- I took a sweep that stood still for 29 s for a hang. Its node had been frozen and its version collected; a view
  tries for 30 s before its SIGBUS.
- It passed the run that had 8. Scratch bytes may be lost after any fault, and it excused every error about them. Now a read
  that keeps failing through a time when the pool is whole breaks *Reads*, twice in that record
  (`history-holder-stops-serving.json`). This still needs a scratch read to meet such a node. Reads that are merely slow pass.

## Release 0.2

The options `--slabs` and `--batches` reach parity groups, local copies and batches. But every client still went through its views row by
row, from one thread, so none used small pieces, and no tile was large enough for its edges to be copied. `--walker` adds a client that
walks down the columns of views of up to 84 MB from up to eight threads, writes large tiles and reads their halos, in an array with a fill value
and one without. The other clients and their seeds are as they were.

No read in any run below was wrong, and no commit that had returned was lost. Four faults were found and fixed:

9. **A program that was stopped in its end call lost its commit** (`eb3bdb5`). After 11 s it woke, found its deadline gone, and said that its
   node had not answered, though the pool was healthy. That is safe, but a batch system that suspends a job would make it fail. The code of 0.1 does
   the same; it needs a freeze in the few milliseconds before the commit is sent. A gap of over 2 s in a waiting thread's clock no longer counts.
10. **The pager divided by zero, and the program died** (`83f8458`). When six or more threads had crowded a view and then all ended, it shared
    its memory among no threads. Only the new client reaches this. Its own test needs luck: it failed one run of two before the fix.
11. **Two batches had one version** (`91b78ca`), twice in a run, when one log entry finished publishing both. They wrote different arrays,
    so no reader was misled, but each commit is promised a version of its own. An entry now publishes one batch at most.
12. **A restart turned a damaged shard back into a good copy** (`f14dfd1`; simulation seed 610460). Quarantine is kept in memory, so a
    restarted node offered the shard again, and status counted it until the next scrub. Reads still checked their pages. A shard that is taken
    back is now read at once, which leaves a window of about a second.

The new client was wrong once: it asked for threads while Python was shutting down, which ended it with an error three times in the first two runs.

| Run (`bench/results/history-0.2-*.json`) | Commit | Seconds | Transactions | Episodes | Violations | Stall | End call on an unharmed node | Protection, most |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `first` | `558ef3f` | 264 | 26,848 | 19 | **2** | 2.6 s | 2.5 s | 14.7 s |
| `eight-machines-first` | `558ef3f` | 285 | 49,855 | 7 | **2** | 2.4 s | 1.7 s |  |
| `second` | `b04740b` | 462 | 49,146 | 33 | **4** | 2.6 s | 2.3 s | 14.3 s |
| `local-copies` | `91b78ca` | 274 | 43,004 | 26 | 0 | 2.0 s | 5.8 s | 12.3 s |
| `final` | `ab2daf1` | 914 | 154,321 | 82 | 0 | 3.6 s | 7.4 s | 12.0 s |
| `final-eight-machines` | `ab2daf1` | 699 | 127,840 | 20 | 0 | 2.4 s | 1.6 s | 15.5 s |

The violations are the client's own error in `first`; that and 9 in `eight-machines-first`; and 10 and 11, twice each, in `second`. The one machine
was busy with builds and tests throughout. In every run the longest end call took 9.3 s, on a node that was cut off. The stall of 3.6 s, with a
lossy leader, misses the aim of 3 s, as 0.1 did.

In the final run the eight machines had five power cuts to two and three to all, and seven partitions: full, partial, each way, four against four,
and into pairs. Then the leader and another voter lost power and were destroyed. The other six had two power cuts to two, a partition, and a
power cut to all. The nodes' count of parity groups, which a restart resets, reached 73.

The simulation ran 7,680 new seeds before the last fixes, and found fault 12. At `ab2daf1` it ran 6,000, a quarter from each range (`simulation-0.2.txt`).
Its worst stall was 7.6 s, and its slowest return to protection 23.5 s. **Three seeds failed**: 2700009, 2701478 and 3701111. In each, a transaction with several
appends was committed, and its caller never heard so. The simulation then takes the places from the directory's own record, which for a staged transaction
has one for each array, and missed the others. No program sees that record: the engine works out every place from it. When the simulation does the same, all three pass.

These runs are short beside the hours that 0.1 had, and two of the first three found faults in the pool, so more is likely to be there.

## The last runs of 0.1

These are of release 0.1, the code at `ab60714`, on virtual machines with AMD EPYC cores. The summaries are
`bench/results/history-release-*` and `simulation.txt`. A *stall* is the longest that a node which no fault had touched
went without a commit. *Protection* runs from the loss of two nodes until the pool survives two more without them; 10 s
of it is the wait for a quick restart.

| Run | Transactions | Episodes | Violations | Stall | Lock wait | Protection: median, most |
|---|--:|--:|--:|--:|--:|--:|
| An hour on one machine, every fault | 821,431 | 355 | 0 | 3.5 s | 5.2 s | 11.6 s, 12.0 s |
| Another, with sweeps through the caches | 811,087 | 351 | 0 | 3.7 s | 7.3 s | 11.7 s, 12.1 s |
| Eight machines, 1,083 s | 183,325 | 26 | 0 | 3.6 s | 4.6 s | 13.1 s, 15.4 s |
| Simulation, 10,000 new seeds | | | 0 | 7.6 s; 99% of seeds 3.8 s | | most 26.3 s |

All three stalls miss the aim of 3 s. Each came while the leader's links were lossy or partly cut. On a node that no fault had
touched, the longest end call took 6.2 s; on one that was cut off, 9.3 s. The simulation was built at `ca105fe`, before the
fix for 8, which is in a crate that it does not use.

The eight machines had seven power cuts to two and four to all; partitions of two (full, partial and each way), of four against
four one way, and into four pairs; three freezes; and loss and delay. The leader and another voter lost power and were destroyed.
Before they were replaced, two more lost power, two were cut off, and then all six lost power. These power cuts keep direct
writes whether or not they were synced, so a missing sync of a shard is still for the simulation to catch.

Since the checker lets slow reads pass, I counted those of 5.9 s or more on nodes that no fault had touched: 5, 6 and 1 in
these runs, never two in a minute. The run with 8 had 22 in one minute.

## Earlier runs

In the two hours before the release, 35 minutes at `3c7c29b` found 8. Six other runs of code that still had that bug,
with 2.4 million transactions, two of them of an hour, had no violation (`history-release-candidates.json`). Their worst stall
was 5.8 s, and lock wait 8.1 s.

These are of `d0edd5b`, and were not checked for *Reads*. Their summaries are the other `bench/results/history-*.json`.

| Run | Transactions | Episodes | Violations | Stall | Lock wait | Protection: median, most |
|---|--:|--:|--:|--:|--:|--:|
| An hour on one machine, every fault | 795,862 | 350 | 0 | 5.2 s | 7.3 s | 11.7 s, 12.2 s |
| Another, with sweeps through the caches | 749,299 | 340 | 0 | 2.8 s | 6.7 s | 11.8 s, 12.3 s |
| Eight machines, 869 s | 158,784 | 22 | 0 | 2.6 s | 2.9 s | 13.2 s, 14.0 s |
| The same faults, with the looser cure | 163,847 | 22 | 0 | 2.9 s | 3.0 s | 12.9 s, 13.2 s |
| The same faults, with the 60 snapshots | 130,738 | 22 | **95** | 2.7 s | 2.9 s | 14.1 s, 16.3 s |
| Simulation, 20,000 new seeds | | | 0 | 8.9 s; 99% of seeds 3.9 s | | most 24.8 s |

The stall of 5.2 s came when a voter was killed while the leader's link lost and delayed packets. Six minutes after a later
fix to `status` gave no violation in 78,483 transactions (`history-after-status-fix.json`).

Before the fixes for 4 to 7, 30 minutes on one machine gave 11 violations, all of them 4 and 6 (`history-first-long-run.json`).
An earlier run on eight machines, which also moved their clocks, had none (`history-eight-machines-early.json`).
