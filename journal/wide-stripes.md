# 12+3 against 6+2

**The question.** A power event kills several nodes at once, and any three of one copyset destroy 6+2 data. 12+3 takes less flash and needs four. Should it be the default from fifteen failure domains on?

**What was built.** `wide_stripes` cuts an extent 12+3 if it has 3 MiB or more and fifteen domains can take it, and otherwise as before. Extents keep their size, so shards are half as long and no budget of memory changes.
A 12+3 stripe that has lost one holder is not under-protected, since it still survives two losses. It is repaired after the grace all the same. If fewer than fifteen domains are left, repair cuts it 6+2.

**Measured** on sixteen stand-ins of 256 MiB, on four cores of a machine that other work kept very busy. The campaign had one rank a node, a field of 1 GiB and four sweeps. Every answer was right. There were fewer than three runs of each.

| | 6+2 | 12+3 |
|---|--:|--:|
| Campaign, s | 15.9, 16.4 | 15.6, 16.0 |
| The same without compression | 22.3 | 21.3 |
| Flash written by the stencil without compression, GiB | 5.4 | 5.1 |
| Sent by the stencil; by the analyses, without compression | 4.8 GiB; 894 MiB | 4.8 GiB; 968 MiB |
| `bench/repair.py --nodes 16 --mib 1536`: the lost node's shards, MiB | 129 | 98 |
| Bytes sent for each of those | 6.4 | 12.0 |
| Repair, s | 1.54, 1.51 | 2.34, 2.30 |
| Processor time of repair, s | 4.2, 4.2 | 6.3, 6.1 |

**By arithmetic**, five of 512 nodes that die together destroy 6+2 data 0.64% of the time, and 12+3 data 0.034%: nineteen times less.
But smaller extents keep two parities. If they lie on every narrower copyset, which adds 0.032% of triples today, the gain for the pool as a whole is at most about twofold. It is then only small writes that are lost.

**The choice.** The campaign cannot tell them apart, and repair costs twice as much for each lost byte. For large arrays 12+3 looks the better. It is off all the same, because it is not finished:

- It has not run on tight flash, in the recorded check, or on separate machines, where a stripe waits for the slowest of 15.
- Nothing turns 6+2 into 12+3. A pool of exactly fifteen domains that loses one ends up with 6+2 for good, and spreading or relief leaves two parities.
- The check of a drain's room assumes that narrower stripes keep three parities.
