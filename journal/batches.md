# Batches

## The problem

A sweep is 1,000 commits, and a reader or a restart could see any half of them. A batch must show them all at one version.
Three things pull against that. What a part has staged must be repaired, drained and charged like anything else, perhaps for
hours. The work of one log entry is bounded, and a batch of 60 TB has a million map entries. And readers wait for nobody.

## Where staged pieces lie

| Option | Why not |
|---|---|
| Keep each part's record, and apply them all at the end. | Repair, drain, collection, the list of lost ranges and the accounts all find extents through maps. Each would need a second path, and a later part's `update` a third. |
| **A hidden *staging array* for each array that the batch writes.** | Chosen. A part is an ordinary commit, checked against the real array and written to the hidden one. |

Repair and drain needed no change at all. A later part overwrites an earlier one as any commit does, and an `update` reads the
staging array with the real one showing through its gaps. So a written zero needs a piece there, where a real array has a hole.

## How they appear at one version

| Option | Why not |
|---|---|
| One log entry moves them all. | Over a second for a million entries, on every voter, with every other user waiting. |
| Mark the batch committed, let reads look through a stack of staging arrays, and merge later. | Publishing is instant, but every lookup, `wait_for_change`, compaction and collection would have to know the stack, for ever. |
| Move them in many entries, and make readers wait. | Readers wait for nobody. |
| **Move them in many entries, into versions that no reader asks for.** | Chosen. |

The map keeps old versions anyway, and an array is always read as of the start of an *epoch*. So pieces are put in without starting one,
and the last entry starts the new epoch of every array at once. Commits and compactions of those arrays get `Busy`
meanwhile, and their nodes send them again. All checks are made in the first entry. After it the leader drives the work, in the batch's
user's turn, and the batch commits whatever becomes of its node.

A transaction that is too large for one record uses the same path, as a batch of its own records.

## The batch's version

Parts on any node, for any array, read the version at which the batch began. A node-wide floor would hold it, but would also hold
arrays that its user may not read. So the directory keeps a *hold*, which counts only for arrays that the user can read, and lasts
until the collection's horizon has passed the batch's end: by then each part has pinned what it needs.

## Numbers

On one quiet machine ([raw figures and commands](../bench/results/batches.txt)). The first two rows are the directory's own work, without
its log or any data.

| Publishing 1,000 parts | Takes | Log entries | The longest entry |
|---|---|---|---|
| of 200 MiB, in extents of 6 MiB | 40 to 56 ms | 7 or 8 | 9 ms |
| of 60 GB, in extents of 60 MiB | 1.3 to 1.9 s | 154 to 194 | 16 ms |
| of 6 MiB, on 16 stand-ins, as the program sees it | 8 to 11 ms | | |

With a batch for each sweep, the campaign's barrier wait is 0.11 s instead of 0.08 s. Five sweeps and the analyses took 13.4 to 17.0 s, against 12.9 to 14.1 s.

## What the checkers did

The simulation runs batches on seeds from 2,000,000, with parts on random nodes, and stages every transaction of more than a few pieces.
It catches a build that shows each entry's pieces at once, and it found [two bugs](simulation-bugs.md). The history checker runs them with `--batches`,
though with all parts on the opener's node.

## What is left

- A large transaction is staged only in its end call, which has 10 s. For a million extents the directory's work alone is 4 to 6 s of that, so
  60 TB should be written as a batch. Staging while it writes would need drafts that are already final.
- Each staged part keeps its lock, which is charged to its user. On nodes of 256 MiB that allows about 20,000 parts, unless an earlier part has locked a range that
  holds them, as the Dask writer does.
- Writers to other bytes of the same arrays pause while a batch is being published.
