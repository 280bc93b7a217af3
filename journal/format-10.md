# Format 10: tagged fields, and a frozen copy of the old rules

**The problem.** The log, the Raft snapshot and the nodes' messages were postcard: fields by position, with nothing to say where a struct ends.
No stored struct could gain a field, so format 9 kept its new state in a second part, and 24 branches asked which format's rules decided a command.

## The encoding

The data came from a pool of `668aae01` with 1,003 arrays, 6,000 scattered small writes and a snapshot: the 103 commits in its log, and its whole directory.
Each time is the best of 15 passes, on one core of a 32-core AMD EPYC at a load of about 120, so only the ratios mean much.

| Encoding | Tags | A commit: bytes | encode, ns | decode, ns | The snapshot: MB | encode, ms | decode, ms |
|---|---|--:|--:|--:|--:|--:|--:|
| postcard 1 | none | 136 | 225 | 480 | 1.14 | 4.6 | 10.8 |
| postbag 1.1, slim | none; fields may follow | 181 | 2,050 | 5,130 | 1.38 | 14.8 | 59.6 |
| postbag 1.1, full | names | 681 | 5,220 | 11,670 | 4.94 | 35.5 | 101.6 |
| rmp-serde, arrays | none; variants by name | 196 | 360 | 850 | 1.47 | 7.5 | 17.7 |
| rmp-serde, named | names | 638 | 565 | 1,630 | 4.74 | 6.1 | 21.8 |
| MessagePack with ordinals, read by rmp-serde | numbers | 231 | 415 | 1,110 | 1.86 | 5.1 | 23.2 |
| **The same bytes, read by type** (a later run) | numbers | 231 | 1.2 × postcard | 2.0 × | 1.86 | 1.3 × | 1.5 × |

- `serde_cbor_2` (packed) and `serde-brief` (indices) number fields by themselves, and were my first choice. Neither reads its own `Range<u64>` back, since serde's reader of that takes only names.
- postbag can number fields, by `#[serde(rename = "_3")]`. That would also rename them in the JSON that Python and `status` get from the same types. It needs Rust 1.95 too, and was ten times slower.
- prost and minicbor were not measured. The first needs a second set of types. The second needs an attribute on every field, and adapters for `imbl`, `rangemap` and `roaring`.
- Named fields need no code of ours. But a node sets flash aside for a snapshot of a third of the directory's weight, and they are 4.2 times postcard's size.

So the format is MessagePack, from `rmp`, with about 500 lines that bind it to serde. No type needed an edit, and any MessagePack reader can show an entry.
A tag is an ordinal, as in Cap'n Proto. `schema.lock` is read from the source with `syn`, since most of the types are private and some check what they decode.

**What a commit pays.** I guessed a few microseconds from the table, and was wrong: a node runs each decoder once, from a cold cache. Two pools of six nodes ran side by side,
each with 1,500 writes of 4 KiB from one program, under `perf record`.

| | Share of the nodes' samples in encoding | Median commit, against `668aae01` beside it |
|---|--:|---|
| postcard | 2.4 to 2.7% | |
| Read by rmp-serde | 7.5% | -2% to +10% in six pairs, at a load of 70 to 110 |
| Read by type | 4.3 to 4.8% | +0.5% to +2.2% in three pairs, at a load of 20 to 30 |

rmp-serde compiles every kind of value into each type's decoder, which is why ours replaced it. The rest is not nothing.
On an idle machine, in turn with `668aae01`, `bench/small_commit.py` gave medians of 2.69, 3.29 and 3.59 ms against 2.64, 3.13 and 3.63. That machine drifted by more than the two differ.
The campaign took 51.8, 53.6 and 50.9 s against 55.3, 51.8 and 53.1.
A series' row takes five bytes and not four. I checked once that a snapshot stays under a third of the directory's weight, plus 16 KiB: 276 of the directory's 280 tests met that.
Three others hold many locks, and one has 32,768 recent commits. Locks, outcomes and the history of writes have limits of their own and no weight, so that is no invariant, and no test keeps it.

A program and its node keep postcard. They are of one release, and the node weighs a message as it decodes it. So do jobs' checkpoints, which stay as they were stored.

## The converter

The plan was to convert what a clean stop leaves. But in formats 8 and 9 a clean stop is a crash: it leaves the last snapshot, and up to 4 MiB of commands after it. A restart does not shorten that log.

| Option | Verdict |
|---|---|
| Replay them by today's rules | That is [REC22](bug-REC22-early-format-6.md): a confirmed commit may be refused. |
| A release 0.3.1 that writes a checkpoint, as [0.2 did](upgrades.md) | About 200 lines, but every operator must install it beside this one, and the tests must build it. |
| Build the old crates from the history | An installed package has no history. |
| **A frozen copy of the state machine** | Chosen. 19,900 lines in `saltpan-format9`, after a script removed all that applying a command cannot reach. It uses no other crate of ours. |

That is the largest cost of this format. The crate can go once a later release may send old pools through 0.4.

It writes the checkpoint that 0.2 wrote, so the choice of state and the replacing of files are the ones that [upgrades](upgrades.md) describes, and 7.1 now goes through 8 and 9 in memory.
A crash is therefore no reason to refuse. Only a voter that cannot tell whether the end of its log was committed refuses, and names its own release and the other voters' checkpoints as the two remedies.
Exits, the ageing of holds, merges of overlays and joins of tiles are now among the entries that may be dropped from such an end, unless they free shards.

`serde_ignored` was to catch fields that today's types drop, but it fails on a map whose keys are structs. A test compares the paths of all fields before and after instead.

**Stops of `668aae01`.** Nine nodes were stopped with SIGTERM after eight commits, and each was converted with only its own files. All 24 pools then started with every commit.

| The nodes stopped | Pools in which a voter needed the others' checkpoints |
|---|--:|
| All at once | 0 of 6 |
| The voters last, together | 0 of 6 |
| In random order, up to 0.1 s apart | 0 of 6 |
| In random order, up to 1.5 s apart | 3 of 6 |

`tests/history/upgrade.py` recorded 6,539 transactions on seven nodes, across faults, a kill of every node under load, and the upgrade from `668aae01`. It found no violation.

**What remains.** A node that does not vote may have saved a commit that no voter had yet noted as committed, if all stop within half a second. If that entry is one that may be dropped,
and each machine is converted alone, the first start waits for it, and names the rebuild. That is by reading; the runs above did not meet it. Stopping the voters last avoids it, and stand-ins cannot meet it.
