# Checking release 0.2

**Problem.** This round changed how data is protected, how views are filled and what a commit is. So someone who wrote none of that code
checked the [list of promises](../tests/promises.toml) against the documents and the tests, and ran the [history checker](history-checker.md) and the simulation on new seeds.
The aim was no violation, and no stall of commits over 3 s on real processes. **That aim was missed.** One run read wrong bytes, and that bug is fixed.
After the fix no run read a wrong byte or lost a commit, but both hours had violations of service, and stalls of up to 5.7 s.

## The runs

Every run had all the loads, which are far heavier than those of earlier runs. [The raw results](../bench/results/faults-0.2.txt) list every run and episode.

```sh
python -m tests.history run DIR --seed 18102 --seconds 3600 --memory 1GiB \
    --workers 1 --sweeper --batches --slabs --walker --ranks 256 --hostile
```

| Where | Commit | Seconds | Transactions | Episodes | Wrong reads | Other violations | Longest stall, s | Stalls over 3 s | Longest read, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| One machine, overloaded | `4c2493f` | 872 | 27,907 | 21 | 0 | **85** | 65.2 | 201 | 38; 117 |
| The same, with the same seed | `4c2493f` | 849 | 88,804 | 50 | **2** | **15** | 25.5 | 33 | 17; 38 |
| Eight machines | `4c2493f` | 447 | 26,775 | 12 | 0 | 0 | 4.0 | 4 | 13; 65 |
| **One machine, an hour** | `82b66d2` | 3,674 | 555,588 | 238 | 0 | **9** | 5.7 | 6 | 13; 40 |
| **Eight machines, an hour** | `82b66d2` | 3,633 | 258,466 | 102 | 0 | **3** | 4.3 | 15 | 20; 130 |
| Eight machines, after the testers' fixes | `129ab89` | 627 | 52,655 | 17 | 0 | **1** | 2.2 | 0 | 22; 79 |
| One machine, likewise, with the first seed | `129ab89` | 581 | 95,386 | 44 | 0 | 0 | 2.4 | 0 | 10; 15 |

Transactions leave out those of the [large loads](../tests/README.md#the-history-checker). Stalls and reads are of nodes that no fault had touched, and a stall counts once for each node.
The second read is of the large loads, and at its worst always of one array of 3.8 MB that is cut into very many pieces.

The one machine has 32 virtual cores and one disk. The eight have two cores each, which were 85 to 90% busy. Their hour had 9 power cuts to all and 27 to two,
13 empty disks and 10 old ones, partitions of every kind, pauses and lossy links. Those faults came on a fixed schedule, and `status` was sampled to learn when each was made good.
A power cut counts until the machine's clients run again. No machine was destroyed for good.

| [Simulation](../bench/results/simulation-0.2-release.txt) at | New seeds | Broke a promise | Longest stall, s | Seeds with one over 3 s | Slowest return to protection, s |
|---|--:|--:|--:|--:|--:|
| `4c2493f` | 32,500 | 0 | 5.5 | 38 | 25.7 |
| `9581b93` | 22,500 | **1** | **15.8** | 28 | 27.9 |
| `4885e9f` | 50,000 | 0 | 8.8 | 49 | 27.3 |
| `bf3dcf9`, the last change to its crates; seeds from 18300000, run by that change's author | 1,000 | 0 | 3.6 | 1 | 12.2 |

The 50,000 had 299,000 faults, 18.6 million commits and 20.4 million checked reads. Its stall of 8.8 s came under a leader with a slow disk; the next longest was 4.5 s.

## What they found

1. **Committed bytes read as the fill value** (`fbb9dbc`), in 2 of 1,627 reads of an array with thousands of tiles. The record has only checksums, but a CRC is linear, so it could be solved
   for the wrong bytes: each time, a few rows of a column that a slightly *later* commit had split. A [page in several answers](pages-in-several-answers.md) is right only if each answer is
   at least as new as the one before, and a node may change voters between them. Both readers' nodes had just restarted. A page now carries the voter's version.
2. **A small commit queued behind the same user's tiny stripes** (`e59cbd6`, `c2a7439`), on the two nodes with shards of 4 KiB: 2.6 s with no fault, and 10.1 s beside a slow disk.
3. **Repairs held a node's whole outbox** (`4885e9f`; seed 18041871), and it committed nothing for 15.8 s. Their extents had been collected, but a read would believe that only if every holder with a lease
   answered. One was cut off and yet kept its lease. A repair now takes the directory's word.

## What is left

- **A leader that is cut from four nodes, but not from the rest, stalls them for just over 3 s.** That was 13 of the 15 long stalls in the hour on eight machines. We have not traced it.
- **That hour had three violations of *Unharmed*.** In one, a node with 4 KiB shards refused a commit of 10 MB with no fault, since it could not save it in time. The others are the checker's mistake:
  two views died after their *own* node had lost its lease, as documented, but they had been open for 56 s, and `large.py` looks back over only eight views for an excuse. We have not changed the checker.
- **The hour on one machine had nine.** Eight times, a read of *one* range of the array in many pieces raised `ValueError` at begin: "too many to be opened in good time". By the source, only the
  search for unreadable parts can use up a begin's steps, and a test of the directory shows it. Since `bf3dcf9` that raises `Unavailable`, which says to try again, but the read is still not served. Each ended that reader until its process was restarted. The ninth is the checker's mistake again, with a view that was open for 43 s. All six long stalls there came with a full disk as one of two faults.
- **The last run on eight machines had one violation of *Visible*, which we put down to their clocks.** A begin on node 5 missed a version that node 0 had been given 0.101 s earlier, and the check allows 0.1 s of skew.
  All through that run, node 5's begins seem up to 0.098 s late for node 0's commits, and node 0's at least 0.111 s early for node 5's. So the clocks were about that far apart, but they were not measured. No byte was wrong.
- **The time bounds do not hold on a starved machine.** The first two runs shared it with builds and tests. In the first, the scheduler also gave each of 90 clients as much as all eight nodes together,
  since each has a session of its own; later runs gave the nodes' group the weight of nine. The second kept the seed. Twelve of its violations came in 25 s in which a probe that uses no pool took 0.3 to 1.2 s for
  each sync, and three were finding 2. The first had no probe, so there the cause is inferred.
- **An array in very many pieces is slow to read**: seconds as a rule, and minutes across faults. The bytes were right.
- **Repair of tiny stripes is slow**: up to 82 s for two lost disks on the eight machines, against 15 s in runs without the large loads.

Two small changes came after the last of these runs on real processes: `bf3dcf9`, and the order in which a [connection ends](ending-connections.md).

Each of the longer runs found something, so more is likely to be there.
