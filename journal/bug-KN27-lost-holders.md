# KN27: a long write paid again for a lost holder

**Problem.** A commit needed every shard on a live holder. After a loss the writer read each extent back whole, four at a time, and sent the missing shard, or all of a new cut. Its end call took
6.3 s for 5 GiB, and was refused for more. `bench/load/long_write.py` shows it.

## One rule

`Layout::is_protected` says what may be committed. An extent that lacks a shard must be readable without any two of its failure domains. The writer asks it whether to rebuild, and the directory
asks it of every record, with the nodes that serve at that moment. So a writer with an old picture of the pool is only turned back.

The simulation tries pairs of losses on the extents of each commit, with code of its own, in pools where three or more nodes store data. They are pairs of racks for an extent that lacks a shard, except during an outage,
when the pool may not know that nodes have moved. Otherwise they are pairs of nodes. The planted bug `CommitTooThin` makes the rule count one loss too few, and is caught.
A holder that has died unnoticed still counts, as it always has: that loss is one of the two.

## What each part gains

| End call, s, on 16 nodes with 12+3 | Before | After | By |
|---|--:|--:|---|
| 2 GiB, one holder killed (load 100) | 2.08 | 0.04 | the rule |
| 2 GiB, two killed (load 100) | 3.65 | 1.01 | the holders rebuild one shard of each stripe, where the writer cut all anew as 6+2 |
| One holder silent, with stripes on their way (before: load 80; after: idle) | 1.27 | 0.68 | the echo |
| 5 GiB, one killed (idle VM) | | 0.03 | |
| 5 GiB, two killed (idle VM) | | 2.30 | |

The 6.3 s above is from another machine, so the aim of a third of it is met only about.

With two lost, twelve shards of every stripe must be read: all 5 GiB, from the one disk that the stand-ins share, which reads 4 to 5 GB/s. So a little over a second is the limit here.
On separate machines each holder reads a thirteenth.

The writer still chooses the layout and the new holders, and a holder only makes the shards and puts them. It never discards one, so an order that outlives its caller leaves garbage and nothing worse.
If an order fails, the writer does the work as before. A third parity that is only desirable is rebuilt in the background, and that stops when the end call comes.

## What failed

**Going on without a late holder.** At first an end call committed a stripe as soon as fourteen holders had answered and the last lagged by half a second. A test with one narrow link failed: the
slow node ended up with shards, where it is meant to get none. Late is not lost. Now only a holder that the network or the directory has given up is left out.

**Silence** takes the network 2 s to judge. So a program that has waited 0.25 s has its node send the busy holders an echo. One that is silent for 0.4 s while others answer is replaced in the stripes that
are on their way, as a small shard's laggard is. A wrong guess costs a few shards.

**Left.** Without 12+3, or after two losses, the time still grows with the write, divided among its holders. What takes over 10 s is refused.

## A test near its limit

`a_node_that_stutters_is_named_and_avoided_until_it_recovers` allows sweeps 1.2 times their usual time. With these changes it failed at 1.205, until an unrelated change to the flash shifted its trace.
To see whether that was a cost, I ran its two cases on five other seeds. The mean was 1.08 with the echo and the turns, and 1.09 without both; the one run over the limit, 1.21, was without. So any change
that shifts the trace may fail it. The test was left as it is, and the miss is [KN48](false-alarms.md).
