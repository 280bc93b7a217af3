# A reboot is not a loss

**The problem.** Repair began 10 s after a node left, and real machines take minutes to boot. Starting 24 stand-ins two seconds apart made `status` say `data lost`,
repaired 100 to 160% of the dataset, and took the fullest node from 65% to 95%.

## What was chosen

| A node that is away is | While | Its shards are made anew for |
|---|---|---|
| expected | it has been gone for under 3 s, or a starting pool awaits it | no extent |
| excused | it has been gone for under the grace, or an operator holds it | extents with no loss to spare |
| given up | otherwise | every extent |

The grace is 600 s for a machine. `saltpan up` gives stand-ins 10 s: they restart in a second, and programs that kill one expect to see it repaired.
Each node reports its setting in its heartbeat and the leader takes the least, so nothing is stored and a mixed pool errs towards repair.

## What each grace costs

This is arithmetic, not measurement. It assumes 512 nodes of 4 TB, 6+2, each node in four copysets, 5% of nodes lost for good each year, and 1 GB/s from each source.
A copyset's 1 TB is then repaired in R = 1,000 s, and a node's four copysets side by side.

Independent losses: data goes if one of 28 partners dies within G + R of the first, and one of 6 more within 3 s + R of that. A year's chance is 512λ · 28λ(G + R) · 6λ(R + 3).
Without the rule of urgency, the last factor has G in place of the 3 s.
Paired losses: suppose that once a year two random nodes die at one moment. A dead node is unrepaired for a share 512λ(G + R) of the time, and 84 of 130,305 pairs complete a triple with it.

| G | Independent, a year | The same without urgency | Paired, a year |
|---|--:|--:|--:|
| 10 s | 1.1e-8 | 1.1e-8 | 5.3e-7 |
| 600 s | 1.7e-8 | 2.8e-8 | 8.4e-7 |
| 4 h, if every loss were held so long | 1.7e-7 | 2.6e-6 | 8.1e-6 |
| 7 days, the longest hold | 6.6e-6 | 4.0e-3 | 3.2e-4 |

So ten minutes cost a factor of 1.6, since repair itself takes longer than that. Urgency makes the cost grow with G and not with its square, which is what makes a long hold affordable.
One power event that kills five nodes loses data with a chance of at least 1.6e-3, which dwarfs all of the first column.

The 3 s before urgent repair add 0.3% to its window. They were kept: without them, restarting one process while another node is away would start repair on every extent that the two share.

## A pool that is starting

The grace alone does not help here. As nodes arrive, each extent passes through a moment with no loss to spare, and would be repaired urgently. Before that it is unreadable, and was called lost.

| How to know that the pool is starting | Verdict |
|---|---|
| Many nodes are down | A guess. It would make a real loss of three racks quiet for ten minutes. |
| The operator runs `hold --all` first | A power cut does not ask. |
| The directory has just gone on from its disks, by a recovery poll | Chosen: it is a fact, and the leader that logs the branch logs the wait too. |

The wait ends one grace after the last arrival, so a boot of any length is covered while nodes keep coming. Voters that `resume --lost` named are not awaited, nor is anybody after a rebuild.
Nodes that were already down are awaited: in an orderly shutdown the first to be switched off are recorded as down. The price is that a loss from before the restart is reported one grace late.
The price of holding urgent repair back is the column "without urgency", for that one start. `saltpan hold --cancel` ends the wait.

Bytes that only awaited nodes hold count as under-protected and not as lost. A begin waits for them, without its locks, up to its `timeout`.
An operator's hold does not make readers wait: it may last days, and `RangeLost` already says that reads work again if a copy returns.

## Keeping time

| Option | Verdict |
|---|---|
| An end date in the directory | A leader whose clock jumps would end every hold, or none. |
| The leader's own timer | Each new leader would start it again. |
| Seconds left, counted down by a log entry each second | Chosen. A change of leader loses under a second. It stands still while the pool is off, so `hold --all` before a shutdown still covers the boot. |

## Results

In `engine::a_staggered_boot_loses_nothing_moves_nothing_and_its_readers_wait`, 24 simulated nodes start two seconds apart with a grace of 10 s: no shard is sent, `lost_bytes` stays 0, and readers get every byte.
A rack that is away for 500 s moves nothing either. `tests/operations/test_reboots.py` shows both with real processes.
