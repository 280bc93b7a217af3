# The memory budget: measure, and give the cache what is left

**Problem.** A node and its programs share 256 MiB, and the kernel kills when they pass it. The
cache is shared memory, which the kernel cannot drop without swap. Programs never announce an
allocation, and `np.ones` takes huge pages at gigabytes a second. Yet every MiB held back from the
cache is a MiB read from flash in every sweep.

## Options

- **Fixed shares.** Python alone needs about 30 MiB, and with xarray and scikit-learn several times
  that. A share large enough for the worst program leaves no cache for the usual one. Not built.
- **Notifications from the cgroup.** Thresholds are on total use, and once the page cache has filled
  the cgroup that total stands still while a program pushes files out. They also exist only in
  cgroup v1. Not built.
- **Turning the OOM killer off** (v1), so that programs sleep until the cache has shrunk. System
  calls would then fail with ENOMEM instead, the node's direct I/O among them, and a frozen node
  would hang its programs. Not built.
- **Polling**, from a thread of its own. Built. It reads the cgroup's use, less the pages of files,
  and less the cache as `fstat` counts it. It looks again before programs could use up the
  headroom at 10 MiB a millisecond: every 3 ms with a full cache, every 20 ms with an empty one.

The cache gets the budget less three things: everything else at its recent peak (half-life 1 s, so
that it does not fault pages in only to punch them out again); the recent *growth* once more
(half-life 50 ms), to move before the program does; and a slack of 32 MiB.

## What each part buys

`python bench/memory_pressure.py 10` fills the cache to about 180 MiB or more and starts a greedy
program in the same cgroup. Six variants ran at once on a 32-core AMD EPYC at a load of 80 to 120,
which is harsh on a polling thread. Ten rounds are few: the table shows where kills begin, not their
rate. Raw output and the patch for the variants: `bench/results/memory-pressure*`.

| Variant | 100 MB in pieces, or importing xarray and scikit-learn | 100 to 180 MB at once |
|---|---|---|
| **As shipped** | 0 of 20 killed | **0 of 30** |
| No raised priority for the thread | 0 of 20 | 2 of 30 |
| No term for growth | 0 of 20 | 1 of 30 |
| Polling every 20 ms | 0 of 20 | 13 of 30 |
| Slack of 16 MiB | 0 of 20 | 1 of 30 |
| Slack of 8 MiB | 0 of 20 | 2 of 30 |

The rate of polling matters most. I had expected the slack to, and to find that 8 MiB was hopeless.
It is nearly enough, but 24 MiB more cache would save about 6% of the stencil's flash reads, and a kill
costs a restart. So it stays at 32.

**Limit.** This is a race, and it can be lost. A node without the right to raise its priority is the
second row. The systemd unit grants it with `LimitNICE`.

## The race that is lost

Memory that is lent comes back only through the program: five threads must each get a turn. A program
that holds a 150 MiB view wholly mapped and then fills 160 MB of its own (the script's last two cases,
which were measured from a draft of it, at a load of 65 to 95):

| | In small pages | In huge pages |
|---|---|---|
| As shipped | 0 of 30 killed | **17 of 30** |
| Allowances follow the growth too, and polling is quicker | 1 of 30 | 17 of 30 |

The second row gained nothing and was dropped (`bench/results/memory-pressure-early-recall.patch`).
NumPy's large arrays spill inside a transaction, so this is mainly a risk for compiled code with huge
pages: allocate before the sweeps. A real cure needs the kernel to hold the program back while its
slots are recalled, as `memory.high` of cgroup v2 would on a cgroup of the programs alone.

## Allowances

A program's slots cannot be taken back: it may have them mapped, and would see another block's bytes
or zeros. So what is lent must be bounded beforehand.

The first protocol had a program ask for a `least` and a `most`, with fair shares between them. That
fails on paper. A view larger than memory would get a window as large as the cache, and a window is
first in, first out: LRU again, with no hits. So there are three figures. `least` is always granted,
even beyond the budget, because a rank that waited for memory could be the one that the others wait
for at a barrier. `flowing` is shared evenly out of two thirds of the room. The step to `most`, which
keeps views wholly mapped, is granted whole or not at all.

## Where the memory went in the stencil

The first full campaign hit memory for only 9% of the stencil's reads. Sampling one node with two
ranks (`saltpan bench campaign --nodes 1 --sweeps 6`) showed 41 MiB for the node, 2 for the ranks,
and workspaces that swelled from 14 to **87 MiB** during each sweep, while the cache fell to 85.

A rank asked for 26 slots early in a sweep and 52 later, far more than it read ahead. When flash fell
behind, it filled all of them with dirty blocks that only waited for the node's outbox. Now a view
stops at four stores in flight. One run each, on a loaded machine, so only the bytes are comparable:

| | Of 3 GiB read, from memory |
|---|---|
| Backlog bounded by the allowance | 455 MiB |
| Four stores for each view | 631 MiB |

That is 105 MiB a sweep, which is about what the slack, the node and the windows leave. On eight
nodes the node itself takes 55 to 65 MiB, since it also receives shards.
