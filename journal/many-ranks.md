# A rank on every core

**The problem.** The pool was sized for 1,000 ranks on slabs. With `bench/ranks.py`, 1,024 ranks of ten variables on eight nodes took 8 to 29 s to begin and
end a step, and 2,338 of 6,144 commits ended in `OutcomeUnknown`, with no fault.

All figures here are single runs, with every node and rank on four cores of a machine that was busy compiling. Times are therefore rough; counts are exact.
The data does not compress, and a piece has 16 KiB.

## Where the time went

The first guess was the leader. It was under a tenth of the nodes' processor time. The rest was:

- An extent for each rank and variable, as three synced copies. The outbox had room for more of them than an end call has time for.
- Compaction. It merged the tiles into runs two seconds after each step, so the next step was always a change of shape.
- Two calls to the directory for each begin, and one for each end.

## What was done

| After | Begin and end, s, for steps `ttstT` | Leader, s | Nodes in write and end, s, first step | Extents a step | Unknown |
|---|---|---|--:|--:|--:|
| Nothing | 11.3, 28.7, 14.5, 14.4, 8.0 | 1.9, 4.3, 2.6, 2.8, 1.7 | 22.1 | 10,240 | 1,498 |
| Groups, the box index, and stores that wait | 0.6, 3.0, 2.5, 2.1, 1.0 | 0.2, 0.9, 0.7, 0.8, 0.4 | 6.5 | 10,240 | 0 |
| Packs | 1.2, 2.3, 4.8, 1.2, 1.0 | 0.4, 0.6, 2.3, 0.4, 0.3 | 4.7 | about 150 | 0 |
| Compaction waits, and crossing writes are not measured (a busier machine) | 2.6, 1.8, 2.9, 3.8, 2.0 | 0.6, 0.5, 0.6, 0.7, 0.6 | 6.1 | about 170 | 0 |

The three changes of the second row were not measured apart. Packs move the sending from the stores (1.4 to 2.5 s before, 0.4 s after) into the end call.

**Groups.** One log entry for a whole node was the plan. But each commit is promised a version of its own, and the history checker holds the pool to
that. So a group is one message and many entries. It also bounds what a user has under way from a node, and lets a begin wait without a timeout of its own.

**The box index.** `rstar` was ruled out: work is counted in steps on every voter, and an R-tree's shape depends on its history, so a voter that started
from a snapshot would run out of allowance at another point. Boxes are sorted by size class and cell along each axis instead. A search among 65,536
tiles takes under 64 steps, where it visited a row of 256.

**Packs at the end call, not at the store.** A pack made while ranks store would have to be topped up and drained by its node while the directory already
repairs it for the ranks that have committed, and would hold the bytes of ranks that abort later. At the end call a pack is in doubt for milliseconds, and each
rank still has its bytes in memory, so every trouble has one remedy: send them alone. The record that lists a pack decides the pack's job. That is what keeps a
late record from listing again a pack whose shards have been deleted.

**Wrong guesses.** A longer quiet time did not stop compaction, since 512 commits to one window make it due at once, and all tiles start in the first windows.
Slabs over tiles then cost the leader 2.3 s: each ran out of allowance twice while measuring its overlap with a row of tiles.

## How much to hold for the end call

The rows above held up to 64 MiB on each node. With 4,096 × 10 on 16 nodes, still on four cores, that was a whole step, and the end calls ran out of time. Each rank that
failed then sent its ten extents alone, which failed the next ones. A node now holds what it has lately sent in a fifth of a second, 12 MiB at first, and a failed
rank's extents are sent only if a view keeps them. The machine's other load differed between the two runs.

| Held | Begin, write and end of the first step, s | Refused or unknown, of 8,192 in two steps | Bytes in packs, first step |
|---|---|--:|--:|
| 64 MiB | 4.2, 3.0, 27.9 | 6,267 | |
| A fifth of a second | 2.2, 10.0, 7.9 | 0 | 23% |

So a starved node mostly does without packs, and its stores wait instead. 32,768 × 1 on eight nodes then took 4.2, 9.3 and 10.5 s with no failure; holding 64 MiB
it had taken 1.9, 2.5 and 5.6 s. Packing at the store would have both gains, and is the next step. Another user's 99th percentile was 150 to 510 ms on the same four cores.
Nothing here has been timed on a quiet machine, or with compression off.

## What stops the remaining aims

- **The leader.** `cargo run --release -p saltpan-directory --example scale -- --ranks` applies 65,536 × 10. At first it was refused, for 128 MiB of locks. With the
  box index, and still a series for each piece, locks took 4.2 to 5.4 s and commits 14.6 to 17.5 s. The profile is flat: searches of sorted leaves, and `malloc`.
  Two seconds are 3 µs for each lock and tile together, which no entry for each rank will meet. A node would have to merge its ranks' tiles into one box.
- **Large pieces.** Ranges of 512 KiB or more do not share extents. Interleaving 128 streams by the block would cost a map entry for each MiB, which is worse than
  16 bytes for each stripe of 4 MiB. Extents of 32 MiB for 128 such ranks need an outbox of 5 GiB, where the limit is 1 GiB.
- **End calls at one barrier.** A begin cannot wait for other ranks' ends, since they may be waiting for it. So if a barrier's commits take the leader over 9 s, some are refused.
- **A transaction of 786,000 pieces** takes each voter about 3 s, 4 µs a piece, for mapping it twice.
