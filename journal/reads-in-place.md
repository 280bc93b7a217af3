# Reads that land in their slot, and one cache on flash

**Problem.** A cold read took 3.3 to 3.6 CPU-s for each GB, where a count of the passes gives about 1.0. All figures here are from four cores of an
AMD EPYC VM whose load from other work was 35 or more. Processor time on it varies by a fifth from run to run.

## Where the time went

The nodes' CPU-s for each GB of noise, by `bench/node.py --phases cold --profile`, with flash on tmpfs, for one thread and for four:

| Pass | Before | Since then |
|---|--:|---|
| New pages for the slot | 1.14, 0.95 | Huge pages, on nodes of 1 GiB or more |
| Copies in user space | 0.43, 0.33 | Gone for remote blocks: one before sealing, one before opening, and one into the slot |
| Sending and receiving | 0.61, 0.54 | Stays |
| Sealing and opening | 0.40, 0.31 | Stays, with a quicker library |
| Reading the flash; checksums | 0.19, 0.17; 0.06, 0.04 | Stays |
| Other user space | 0.35, 0.30 | Stays |

The holder already sent a large part from the buffer into which the disk had read it.

## Decrypting into the slot

| Option | Why, or why not |
|---|---|
| Give the network the slot, and get it back with the reply | A call that is given up, as to a [slow holder](slow-nodes.md), would keep the slot that the rebuilt bytes need. |
| One loan for the whole fetch | An abandoned call could still write. Its bytes are not authenticated until they have been written, so it could spoil a part that had since been read elsewhere. |
| **A loan for each call, withdrawn when its reader stops waiting** | Chosen. It costs one lock for each batch of records. |

A part counts as delivered only if the loan has seen every byte of it, since an empty reply must not pass a slot's old contents off as data.
Blocks of tiles and of scattered parts are assembled in the slot too. Those under an overlay are not: programs can see the slot, and the lower layer has bytes
that have been overwritten. Compressed frames still arrive in a buffer, and are decoded into the slot.

By itself, with one binary switched either way, in turn: the reading node's CPU-s for each GB of noise, on stand-ins with a real disk.

| Readers | With the copy | In place |
|---|---|---|
| One thread | 1.01, 0.92, 0.82 | 0.80, 0.70, 0.65 |
| Four threads | 1.10, 0.90, 0.86 | 0.89, 0.79, 1.04 |
| Four processes | 0.96, 0.96, 0.90 | 1.16, 0.81, 1.08 |

So it saves 0.2 for one thread, and with four the gain is lost in the noise. Reading whole blocks through io_uring, to spare two wake-ups, gave the holders
0.58 to 1.14 against 0.75 to 0.98. That was not kept.

## All changes together

CPU-s for each GB of the program, its node and the holders, for one thread, in turn with `1b35f8d7`, at a load of 150 to 380. *Refill* is
`--phases refill --dir /var/tmp --mib 512 --memory 1GiB`: the reader's cache is full, as on a node in use. *Empty* is `--phases cold --mib 512 --memory 2GiB`.

| | `1b35f8d7` | Now | Ratio of medians | With four threads |
|---|---|---|--:|--:|
| Refill, noise | 3.12, 3.07, 3.10 | 1.99, 2.10, 2.00 | 0.65 | 0.70 |
| Refill, floats | 2.10, 2.15, 2.10 | 1.72, 1.87, 1.65 | 0.82 | 0.93 |
| Empty, noise | 3.83, 3.69, 4.22 | 3.73, 4.17, 5.12 | **1.09** | **1.36** |
| Empty, floats | 2.85, 2.94, 3.24 | 3.71, 3.54, 3.74 | **1.26** | **1.21** |
| Empty, floats, compression off | 4.44, 4.21, 3.56 | 4.05, 5.50, 5.15 | **1.22** | 0.83 |

**The aim of 0.35 is missed, and an empty cache did worse than before.** There, getting new huge pages took 1.0 to 1.5, nearly all of it in clearing them. That is far more than
a clear should take, so I believe that the host has to fault in memory which this VM has given back. Single runs ranged from 1.9 to 5.7. At such a load a read also
lasts longer, and the eight nodes' control, Raft and governor threads added 0.5. It must be measured again on a quiet machine, and on bare metal.

## One cache on flash

The gateway kept copies of blocks for repeated sweeps, in a file of its own, with its own checksums, probes and an eighth of the flash set aside. The engine
kept a [writer's shards](shard-cache.md) in the store.

| Option | Why, or why not |
|---|---|
| Keep the gateway's | It is filled by a read, and a stencil reads each version once. |
| Keep the shard cache as it was | Analyses on other nodes would lose what took them from 99 to 83 s, in separate sets of runs. |
| **Let sweeps fill the shard cache** | Chosen. The store has checksums already, and gives the room back to data. |

It costs one more transfer of each cached shard, since the sweep has only had it block by block. It caches nothing once the flash is 60% full, and keeps
a strided block as its shards, not assembled. Its gain on separate machines has not been measured again.

## Why a stand-in's stencil reads more from flash than 0.1's

[An earlier entry blamed the outbox](read-path.md#the-campaign). A node's mean MiB during four compressed sweeps of the campaign, one run each:

| | Compressed copies | Whole blocks | Workspaces | Buffers | Other heap | Read from flash, GiB |
|---|--:|--:|--:|--:|--:|--:|
| As it is | 114 | 30 | 19 | 30 | 19 | 5.5 |
| The least outbox: 18 MiB, not 25.6 | 120 | 29 | 20 | 24 | 19 | 5.3 |
| Half the read-ahead | 124 | 21 | 18 | 30 | 19 | 5.2 |

The outbox explains 4% of the 25%, and read-ahead, which is held decoded, 5%. The hits follow the copies' share of memory, so the policy is not at fault.
Neither change was kept: both are there to keep a real network busy, and one machine cannot show what they would cost. **The gap remains.**
Keeping read-ahead compressed until it is mapped should gain as much as halving it, at no cost in depth. That was not built.
