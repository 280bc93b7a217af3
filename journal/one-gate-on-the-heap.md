# One gate on the heap, and totals behind every share

## The problem

Independent testers (models) found fifteen ways to get a node killed for memory, nearly all by plain use. A node had four accounts that did not know of each other: users' charges, about twenty
semaphores and cache bounds, the directory's reckoned footprint, and the governor. Only the governor measured, and it could only shrink the block cache. The bounds came to about 400 MiB on a node of 256, and each user added 48 more.

## Options

| Option | Result |
|---|---|
| Patch each of the fifteen | Needed anyway, since ordinary programs must succeed. It leaves the sixteenth. |
| Reserve for everything, as DataFusion does | That is what there was. Each reservation needs an author who remembers it. |
| Static bounds that add up, as in TigerBeetle | A rewrite, and a node of 256 MiB would stream far more slowly. |
| Fail in the allocator, as ClickHouse does | Rust cannot. |
| Look at the heap as a call is admitted | Misses LIM7 and MEM1, whose calls are all admitted before they grow. |
| Look at the heap at every poll, and nothing else | A reviewer's trial kept the node alive in seven scripts, in six by refusing. It dropped commits, and MEM2's voter still died. |
| **That gate as a backstop, and three rules** | All fifteen scripts pass. |

The rules: a share has a total (`PooledShares`, and the slots'); only a cache keeps what can be fetched again (`MapBudget`); a reservation travels with its bytes (`counted`).

## How the gate differs from the trial

- **It counts live bytes, and not resident ones.** Memory that the allocator keeps is used again, and counting it could close the gate for good. So fragmentation is not seen; the node trims that when it holds half of its memory.
- **A commit is gated inside the engine,** within the timeout that could already drop it. `give_up` then decides, so a commit that has landed is reported as such. `engine::short_of_memory` closes the gate at each moment of a commit.
- **Stores are not gated.** One that is dropped before its turn lets later ones overtake earlier ones, and a doomed writer can still read its bytes. They are bounded by the outbox, and free the program's slots.
- **Light calls go on until the second level,** so one user's heavy calls do not stop another's small ones.
- **Unsaved steps are in the heap but can be spilled,** so they raise the limits by their size.
- **A leader declines only large commands.** It cannot tell a delete from another small command without decoding it, and declining those would leave no way to free memory.
- **A thread tells its count as it ends.** The pool of blocking threads comes and goes, and up to 64 KiB for each would add up.

## Wrong guesses

- A total on slots was not enough for LIM6, nor totals on plans for LIM9: the nodes lived, and most programs failed. Their files have the second causes. A script that only asks whether the node lives hides that.
- LIM10 was not only spare capacity.

## The other holes that a review named

| Hole | Now |
|---|---|
| Each cached map, each `own` map and each update's map could grow to the whole bound | All are under `MapBudget`. |
| Lookups had no total over users | They have. |
| A fill value of up to 4 KiB was not charged to its range | It is. |
| A plan of many extents grew within one poll, where the gate cannot see it | It yields every 8,192 parts. A point's series through some hundred thousand extents can still be refused on a stand-in: each part takes several times the 64 bytes that `PlanRoom` reckons. |
| The log that is kept during a transfer had 32 MiB on any node | An eighth of a small node's memory, or the snapshot's size. |
| Locks are outside the footprint, and a voter that installs a snapshot has two directories | Unchanged. With a directory full of attributes or of pieces, 24,000 or 48,000 ranges locked, and a paused voter catching up, the heap peaked at 53 MiB of 64, and 112 of 256. No node died, and all restarted in less. |
| Reads keep series and tables that their caches have evicted | Only while they last, and loads have a total. |

## What is not done

The budgets are still upper bounds that reserve nothing, and are made where they are used. Their sum is over the node's memory, and only the gate and the tests of `limits/test_memory_slopes.py` say that they are not all full at once.

**BRK2 is open.** An independent tester (a model) got a node killed below the gate: 36 idle users kept 145 MiB of slots, and four others' gathers took 107 MiB of heap. The gate counts at most 3/8 of the memory as mapped, since the
governor has the rest give way, but a user's last four slots never do. No fix has been tried. Counting those slots in full would put the first level at 48 MiB for the forty users of LIM6, whose node takes over 60, and would refuse an ordinary load.
So the heap of gathers must shrink first (one user's take about 60 MiB), or idle programs must give back their last slots.

**MEM4 is open.** At ten times their size, the six slope tests of kept things pass. That of tiny chunks, with 960,000 of them on 64 MiB, was refused by the gate, in its one run. The node lived. The likely cause, from reading, is that each load keeps its table of chunks and
lists a window for every chunk. The tests of simultaneous calls and of a point's series were not run at that size.

## Cost

Each allocation adds to a thread-local, and each poll of a call reads two shared words. It has not been timed.
