# Keeping the wire full, and what `auto` measures

**The problem.** On eight machines a sweep took 1.8 times as long as the wire needed for its bytes, while processors and disks were half idle.
We had five suspects and had tested none. Raw figures: [eight machines](../bench/results/write-path-eight-machines.txt), [64](../bench/results/write-path-many-machines.txt),
[one](../bench/results/write-path-one-machine.txt). These are noisy virtual machines: the same build varies by a fifth.

## Where a stripe waits

Nodes now count each step, and `status --json` shows the sums (`outbox_wait_us`, `extent_place_us`, `shard_credit_wait_us`, `shard_put_us`, `shard_store_us`).

| Compression off, ms | Shards of 4 MiB | Of 1 MiB |
|---|--:|--:|
| A stripe waits for room in the outbox | 375 | 97 |
| A shard waits for credit | 30 | 34 |
| … travels | 66 | 45 |
| … is written, named in its table and synced | 6 | 6 |
| **The stripe waits for the last of its eight shards** | **289** | **309** |
| Stripes on the way, for each node | 2.1 | 9.2 |

So the disk was innocent: neither its three steps in series nor its queue of two mattered. A stripe took three times as long as its average shard.
`ss -ti` showed why. Round trips under load were 30 to 60 ms, not 3, and a few pairs of machines lost 1% of their bytes, which held their
congestion windows at a third of the others'. Every stripe has a shard on every link, so all went at the pace of the worst.

Our measure of the wire hid that. It lets each flow run free, and gave 400 MB/s a node. Asked to send the same amount to each peer, as stripes do
(`saltpan bench wire --each`), plain TCP gave 295. No tuning of an even stripe could have reached the aim.

## What we tried

| MB/s sent by each node, over two sweeps | | |
|---|--:|---|
| As it was | 193 | |
| Shards of 1 MiB: a dozen stripes in the outbox, not three | 211, 256, 279, 291 | Kept. The map no longer has an entry for each stripe. |
| Shards of 512 KiB, against 1 MiB | 257 against 270 | No gain. |
| Up to eight connections to a peer that has a backlog | 270; with the row below, 320, 342 | Kept. |
| **Leave the lagging holder out of a stripe** | 306, 323 | Kept. |
| Leave out up to two | 336, 363 | No: 4+2 takes an eighth more flash, for ever. |
| Leave one out sooner | 319, 336 | No: 80% of stripes were narrow, not 50%. |
| Send without asking for credit | 234, 234, 260 | **No gain.** The shard only waits in the socket instead. |
| An outbox of 1/20, 1/6, 1/4 of memory | 190; 310, 344; 298 | No: an end call waits for it to empty, 0.4 to 0.6 s. |
| Cubic instead of BBR | 277 against 270 | No difference. |

A writer counts the bytes that it has on the way to each peer. They pile up at a slow link, disk or processor alike, and the count is never stale,
so it replaced the backlog that holders used to report. In a large pool it chooses among the writer's four copysets. Eight nodes are one copyset, so
there a stripe goes without the holder whose backlog is 1.5 times the mean. A stripe of 5+2 sends 3% more, and takes 5% more flash, so this is done only while the
network is the limit and the flash is under 60% full.

**On a slow network a full outbox is too much.** With 16 nodes sharing a machine's link it held 6 s of data, and an end call has 10. So each stripe that lands now sets, by Little's law,
how many may be in flight for a second's wait, and never fewer than three. That came after the runs below, in which a stripe took 0.2 to 0.7 s. The window starts at three and grows by one for each stripe.
We checked it with eight stand-ins of 1 GiB in a network namespace whose loopback carried 800 Mbit/s (`tc` tbf), on a busy machine. Without it, a storm of 8 × 300 MiB had
every commit refused; with it (before it started small), none. `saltpan bench storm --memory 1GiB --writers 8 --each 200MiB --last-moment` then took 19.8 s twice, where the link needs 19.6, and the slowest end calls 1.3 and 2.2 s.

## `auto`

It used to cache every stripe of a transaction that also read. Now it caches one only if the node has lately read back, from below its memory, a fifth of what it
wrote, and shards spend twice as long in the network as in its flash. Caching lengthens the flash's queue, so the share settles by itself: on capped disks it cached about a fifth.
We did not model devices or probe them. A queue forms at whatever is scarce, including another job's load.

| The campaign, s, compression off | `auto` | `local` | `striped` | Flash for each byte, `auto` |
|---|---|---|---|--:|
| Eight machines | 69, 70, 68 | 69, 63, 66 | 112, 114, 112 | 2.1 |
| The same with disks of 250 MiB/s, three sweeps | 68, 72, 70 | 81, 81, 81 | 70, 72, 66 | 1.5 |
| One machine, five sweeps | 29, 29, 35 | | 39, 36, 27 | |
| 16 of 64 small machines, the stencil alone, one run | 38 | 34 | 42 | 1.9 |

What it loses to `local` is the first sweep, which reads data that was only loaded, and so not cached.

## Against 0.1

In turn, three times unless it says otherwise, with every answer checked.

| The campaign, s | 0.1 | Now | Ratio of medians | Asked |
|---|---|---|--:|--:|
| Eight machines, compression off | 149, 136, 124 | 71, 61, 60 | 0.45 | 0.55 |
| … compressed | 61, 53, 48 | 35, 34, 30 | 0.65 | 0.55: **missed** |
| Analyses on other nodes, off | 111, 135, 130 | 87, 101, 99 | 0.76 | 0.7: **missed** |
| … compressed | 68, 67, 55 | 47, 47, 45 | 0.70 | 0.7 |
| … off, with the default `flash_cache` (the rows above have none) | 121, 157, 119 | 83, 83, 81 | 0.68 | 0.7 |
| 64 machines of two cores, off, two runs | 177, 205 | 145, 154 | 0.78 | 0.6: **missed** |
| … compressed, one run | 105 | 82 | 0.78 | 0.6: **missed** |
| One machine, five sweeps, off | 33, 37, 30 | 29, 29, 35 | 0.88 | No slower |
| … compressed | 12.2, 12.9, 12.2 | 11.8, 12.7, 11.8 | 0.97 | No slower |

A mean sweep took 1.38, 1.21 and 1.22 times as long as free-running TCP needed for 7/6 of its bytes (asked: 1.25), and less than even TCP did.

## What was still missed

- **On 64 machines of two cores the processor is the limit**, not the wire: the leader's was 95% busy, a fifth of that taken by the host, and a quarter by the node. The stencil is hardly faster than in 0.1, and
  the gain is in the analyses. Nothing here saves processor time.
- **A storm** of 125 writers of 200 MiB on those machines sent 0.38 of plain TCP's rate, and 0.51 of even TCP's (asked: 0.7), in one run. Its writers never waited for the outbox, so they were short of processor too.
  The busiest node took 1.05 times the mean (asked: 1.15).
- **Analyses on other nodes** take as long as in 0.1. They read each data shard from its one holder, at the worst link's pace. To go round it would take six shards for one.
- **The median barrier wait is longer**: 0.20 to 0.54 s against 0.26 to 0.34, and on another set 0.19 to 0.56 against 0.11 to 0.16. It is the time to empty the outbox, which
  0.1's ranks never filled because they were waiting for reads. Half the outbox cost 30% of the rate.
- **Writing noise on one machine** reaches 0.53 to 0.66 of the disk's synced rate in its third round, and 0.46 to 0.51 in its first (asked: 0.7). The nodes then keep eight cores busy, beside which
  the bare disk itself gives [2.5 GB/s](../bench/results/disk-shapes.txt), about what we get.
- **A 4 KiB commit** spends 0.75 to 1.0 ms on its three copies, which is six or seven synced writes, before the directory has been asked. Two thirds of that is each holder's two writes, sync and changes of thread.
  Eight synced writes for the whole commit would need the bytes to travel in the log entry. We did not build that.

## Later runs

These came after the [storm's changes](storm-tails.md), which cut the outbox's window to 0.3 s and made `auto` average over 128 shards instead of 16. Where they differ from
the figures above, they replace them. [Raw](../bench/results/write-path-again.txt): eight machines at 9b9f7c1, and 64 at ef51df4. Every answer was checked, unless a row says otherwise.
The later runs on one machine are [beside the peers'](yardsticks.md#again-for-02-on-a-quiet-machine).

| The campaign, s | 0.1 | Now | Ratio of medians | Asked |
|---|---|---|--:|--:|
| Eight machines, six sweeps, compression off | 123, 117, 116 | 68, 61, 63 | 0.54 | 0.55 |
| … compressed | 54, 58, 55 | 35, 30, 38 | 0.62 | 0.55: **missed** |
| … compressed, 30 sweeps, one run | 197 | 139 | 0.71 | 0.55: **missed** |
| Analyses on other nodes, off, with a `flash_cache` of 4 GiB | 108, 93, 96 | 69, 70, 70 | 0.73 | 0.7: **missed** |
| 64 machines of two cores, eight sweeps, off, one run | 314 | 285 | 0.91 | 0.6: **missed** |
| … their stencil alone | 223 | 237 | 1.06 | |
| … on other machines at 1852b02, four sweeps; 0.1's answers not checked | 123 | 123 | 1.00 | |

| Other measures | Measured | Asked |
|---|---|--:|
| A mean sweep ÷ free-running TCP's time for 7/6 of its bytes | 1.44, 1.38, 1.42 | 1.25: **missed** |
| … ÷ even TCP's | 1.05, 1.03, 1.14 | |
| Median barrier wait, off, s; in 0.1, 0.12 to 0.17 | 0.19, 0.31, 0.12; 0.33, 0.22, 0.11 | No worse: **missed** |
| … compressed; in 0.1, 0.12, 0.12, 0.14 | 0.10, 0.13, 0.10 | No worse |
| `auto` ÷ `local` on 16 of 64, ten sweeps, one run; `striped` was not run | 161 ÷ 184 s = 0.88 | 1.1 |
| `auto` ÷ `local` on 16 small machines, the stencil, unchecked | 48.5 ÷ 43.5 s = 1.11 | |
| `auto` ÷ `striped` on slow disks, the stencil, unchecked | 35.7, 34.8 ÷ 34.8 s = 1.03, 1.00 | 1.1 |
| Flash written for each byte there; 1.45 with the old average, and 1.34 when striped | 1.37, 1.37 | 1.4 |

**The wire.** We did not get slower: a node sent 286 to 308 MB/s. But free-running TCP was faster on these machines, 366 to 381 against 327 to 342 before, and a stripe cannot follow it, since it needs
every link. Even TCP gave 267 to 304. The rest is the first sweep, which fetches what it reads, so that a node sends 1.30 bytes for each and not 7/6. The sixth sweep alone gives 1.39, 1.27 and 1.34.

**Compression and long runs** gain less because 0.1 had less to lose. What we save is fetching what a sweep reads, and there more of it is in memory: 0.1 sent 1.77 bytes for each that it stored with
compression off, 1.50 with it, and 1.33 over 30 sweeps, where we send 1.23 to 1.30.

**Analyses on other nodes** still take as long as in 0.1, 18 to 19 s in both. The whole gain is the stencil's.

### 64 machines: no gain in the stencil

The analyses take half as long as in 0.1, and the stencil no less. Two things explain that.

**Two cores are too few.** A profile of one of 16 such machines found 15% of its time idle. The node's data threads had 36%, the tunnel that carries the packets 23%, the kernel's workers 13%, and the
job itself 2%. We send a quarter fewer bytes than 0.1 but write half as many again to flash, and the profiles differ little. The median node of the 64 needs 19.7 s for its part of a sweep, against 22.0.

**Everyone waits for the leader's machine.** It was the slowest in all four runs, on two sets of machines and in 0.1 too: 27 to 30 s, when the second slowest took 23 to 27. The median machine is therefore
idle for a third of a sweep. If the leader's kept up with the second slowest, in both releases, the ratio would be 0.8, which is still a miss.

We suspected the campaign's own barrier. Each rank that waits there [begins a transaction](campaign.md#meeting-through-the-pool) whenever another arrives. On a local pool, with ranks that come one by one
(`python bench/barrier.py`, [raw](../bench/results/barrier.txt)):

| One barrier, ranks | 16 | 32 | 64 | 128 |
|---|--:|--:|--:|--:|
| Begins | 135 | 527 | 1,781 | 8,255 |
| Messages that the leader sends | 1,122 | 2,823 | 8,063 | 24,843 |
| The leader's processor time, s, on a busy machine | 0.06 | 0.15 | 0.41 | 1.17 |

So it does cost n²/2 begins, and at 64 nodes it more than doubles the leader's messages: in a sweep of 29 s, heartbeats and writers cause about 18,000. **But it is not shown to be the cause.** Both together take the
leader 2.3 s more than another node, of the 58 that two cores have in a sweep, and its machine is 9 s behind the median. What those small packets cost in the tunnel was not measured. The test would be a
run whose voters have no ranks, or whose ranks meet through MPI.

The barrier stays, so that all releases run the same job. A job of 1,000 ranks should not copy it, since it would make half a million begins at each meeting. Use MPI's, or
[the experiments'](../bench/saltpan-bench/src/team.rs), in which only the last rank to arrive wakes the others.
