# 12+3 against 6+2

**The question.** A power event kills several nodes at once, and any three of one copyset destroy 6+2 data. 12+3 takes less flash and needs four. Should it be the default from fifteen failure domains on?

**What was built.** `wide_stripes` cuts an extent 12+3 if it has 3 MiB or more and fifteen domains can take it, and otherwise as before. Extents keep their size, so shards are half as long and no budget of memory changes.
A 12+3 stripe that has lost one holder is not under-protected, since it still survives two losses. It is repaired after the grace all the same.

The first version stayed off. As a default it would have been worse than 6+2 in these ways:

| Fault | Cure |
|---|---|
| Fifteen domains that lost or drained one cut *all* their data anew as 6+2. That took more flash, and left the same two parities. | The stripe goes without one shard. The leader asks for the third parity only when a domain has room for it. |
| Nothing turned 6+2 back into 12+3. | Widening does, however empty the flash is. It waits while a needed node is slow, or the pool is starting. |
| Spreading and relief left 12+2, 11+2 and so on. | They keep the layout, or fall to 6+2. |
| The check of a drain's room assumed 10+3, and so accepted drains that overfilled nodes. | It follows the same rules as repair. |
| With fourteen racks and one lone node, that node would be in every stripe. With racks of two sizes, the ring's last copysets all borrow one node. | Wide stripes need the fifteen largest domains to differ by at most 15 nodes in all, and by a sixteenth of the pool. |

**Measured** on sixteen stand-ins of 256 MiB, on an idle 32-core AMD EPYC virtual machine, in turn. The campaign had one rank a node, a field of 6 GiB and six sweeps. Every answer was right.

| | 6+2 | 12+3 |
|---|--:|--:|
| Campaign, s, two runs | 23.8, 21.4 | 23.7, 22.7 |
| The nodes' processor time, s | 264, 265 | 283, 279 |
| Sent; written to flash, GiB | 33.7; 24.7 | 35.1; 23.3 |
| Without compression, 1 GiB on four busy cores, one run, s | 22.3 | 21.3 |
| `bench/repair.py --nodes 16 --mib 3100 --link 500`, one run: the lost node's shards, MiB | 256 | 196 |
| Bytes sent for each of those | 6.5 | 12.0 |
| Repair, s | 3.9 | 4.8 |
| Five of 512 nodes die: the chance that such stripes lose data, with the production placement | 0.64% | 0.033% |

In a large pool a 12+3 repair reads twice as much from twice as many nodes, so by arithmetic it takes each source no longer.
Smaller extents keep two parities. If they lie on every narrower copyset, the gain for the pool as a whole is at most about twofold, but it is then only small writes that are lost.

**The choice** is 12+3: nineteen times fewer losses and 6% less flash, for 6% more of the nodes' processor time and 0 to 6% of the campaign's. An operator who has set `data_shards` keeps what that says.

**Checked** by the simulation's seeds from 8,000,000 on, by runs of maintenance on tight flash with 14 to 18 nodes, and by the record checker on sixteen (seed 4815). It has not run on separate machines, where a stripe waits for the slowest of 15.
