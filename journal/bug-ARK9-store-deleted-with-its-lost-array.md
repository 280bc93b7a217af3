# ARK9 and ARK10: a store was deleted because nothing mapped it, although it was the only copy

**How it showed.** ARK9: three disks went, and an archived array's table with them. The pool called the array lost, its owner deleted it, and the intact store went too.
ARK10: the directory was rebuilt from a log that lacked the swap. Its map named shards that had long been freed, nothing named the store, and it was deleted once the recovery had been accepted.

**Cause.** The reason to delete was an absence: no series of the store is listed, and its writer has ended. That is also true of a store that the directory has never heard of.

| Option | Against |
|---|---|
| Refuse to delete an array whose table is lost | If the archive is gone too, the array can never be deleted. Overwrites and expiring snapshots would need the same refusal. It does nothing for ARK10. |
| Keep every store from before a forced recovery | A pool of under five nodes has one at each restart, and would never delete a store again. |
| Keep the stores of writers that the surviving log does not show to have ended, with no record | The directory knows only each node's last incarnation. A copy of the pool, or disks that went back unnoticed, would still delete what they never saw. |
| **A record for each store, and deletion only on that record** | Two more log entries in a store's life, and 20 bytes of the directory. |

**Fix.** The writer logs `RecordStore` before the first chunk. The directory releases a store only if it has that record, the writer has ended, no series is listed, and none was unmapped while a reader would have got `RangeLost`.
Holders that are only starting do not count as lost, or a deletion just before a restart would leak. A forced recovery drops the records of writers that had not ended, since their swaps may be missing.
Any other store that nothing maps stays. The node that collects logs it, and `status` says so until the operator has removed it.

A writer that is killed before its record, or that wakes after its store was deleted, leaves files with no record. So the store has a folder `recorded` from just after its record until just before that is dropped, and one with neither is deleted.

An array that is deleted after its table has healed loses its store, as any readable array does.

The simulation asked that no store be left at the end, and two of its 24 seeds then failed: one rebuilds the directory after three losses, and one overwrites lost bytes.
A first replacement allowed stores after a ruin or a forced recovery. Seeds 14000040 and 14000120 showed that an outage of three holders does the same: reads raise `RangeLost`, and programs overwrite those bytes.
The check now asks the directory why each store is left, and accepts that only if the run has given that reason. The nodes must report exactly as many.
An independent checker (a model) found that still too wide. A store with no record must now be older than an accepted recovery, and one that was given up must hold an array that a read or a status has called lost.
That alone was wrong: in seed 14000005 a ruin took a table, and its bytes were overwritten before anything read them. So such a store could also stay if it was opened before an outage ended.
A second checker (a model) found that too wide again, and it was narrowed as follows, with no new message or draw.

- That an array was once called lost excuses nothing.
- A ruin excuses only the stores that were opened by the end of its 8 seconds.
- Full disks, a hang with restarts and a staggered boot excuse nothing. Seeds with archives draw only the first of these.
- Before each episode, and after the last, no node may report more kept stores than the faults so far excuse.

Seeds 14000000 to 14000240 pass, and the first 61 give the same summed counts as before. With no excuse for a store that was given up, six of the first 151 fail at the end (14000005, 14000086, 14000104, 14000108, 14000130 and 14000140), so the rule is in use. No seed has yet been seen to fail the count between episodes.

**What the check still excuses.** Either case can hide a store that is wrongly kept and reported. Neither excuses a lost byte, or a store that the nodes do not report.

| Verdict | It is accepted for | So the simulation would miss |
|---|---|---|
| `GivenUpAsLost` | Every store that was opened by the end of a ruin, or by the recovery from the last episode with an outage other than those three. In a pool of under five nodes every episode has an outage. Nothing shows that the store's table was lost. | Such a store that is given up wrongly during that episode, or at any later time, the final delete included. One that was given up earlier is caught only if a node has reported it before the episode, and the count then exceeds the stores that were already excused. |
| `Unrecorded` | Every store that had files when a forced recovery was accepted. | A recovery that also drops the records of writers that had ended. |

`directory::stores` tests each of the two rules on one case. Two narrower rules were considered, by reading the code, and not built:

| Option | Against |
|---|---|
| Excuse a store only if its verdict turned `GivenUpAsLost` within an episode with an outage | The verdict is `Needed` while any byte is mapped. A store that rightly loses some bytes in an outage shows that only when its last byte goes, perhaps at the final delete. The questions would also change what each seed does. |
| Do not excuse a missing record if the archiving call had returned before the episode | The record depends on whether the surviving log shows the writer's end, and the call's return does not prove that. |

**Cost.** A store of which any byte is overwritten or deleted while three holders of its table are merely down stays for good, until the operator deletes it.

**Tests.** `archives/test_last_copies.py::ark9_a_store_outlasts_an_array_that_is_deleted_while_its_table_is_lost`, `::ark10_a_store_outlasts_a_rebuild_from_a_log_that_lacks_it`, and `directory::stores`.
