# ST21: with two nodes out, the others filled up and every write got `NoSpace`

**Found by** an independent tester, with the record checker.

**How it showed.** Five nodes were 44% full, and two stopped. Repair cut the stripes as three copies until the other three were full, and a write of 64 KiB was refused.
One user could do the same without repair, since the directory counts the flash of the two as free.

**Cause.** A holder gave repair all of its flash, and refused every user from 88% on, whoever had filled it.

**Fix.** A node that is over 84% full has a *write reserve*: 4% of its flash while two other nodes are down, joining or draining, and otherwise 2%. A writer who gets no other room gets a share of it, at most three times
what they leave. A shard counts against that share until it is deleted, so neither one large transaction nor many small commits can take all. While a node is out, repair leaves what is free of the reserve alone,
except for the moment in which it has both the old and the new shard of an extent.

| Option | Verdict |
|---|---|
| Stop repair below the users' limit, say at 80% | A pool that users have filled would get no repair at all. At 44% it would protect 41% of the data, where it had protected 64%. |
| Raise the users' limit while a node is out | One busy user would take the flash that repair needs. |
| **A reserve above repair's limit** | Chosen. At 44%, repair protects about 59%. |

At first one node that was out made it 4%. Eight nodes at 80% then no longer repaired the loss of one, which takes 97% of the seven.

The reserve is also there when all nodes are up, because the maintenance test found small writes refused on nodes that a slow disk or an earlier repair had left full.

**Tests.** `test_storage.py::a_small_write_commits_while_two_of_five_nodes_are_down`, `engine::writes_go_on_when_repair_has_filled_the_nodes_that_are_left`,
`engine::a_user_who_fills_the_nodes_that_are_left_leaves_room_for_another`, `engine::eight_nodes_that_are_80_percent_full_repair_the_loss_of_one`. The maintenance test now has three more users with small writes, which must commit, and it times every commit.

**Cost.** Repair stops at 98% of a node's flash while one node is out, and at 96% while more are, so a repair that needed the rest stalls until a node is back or added. Where repair does not fit,
one user can still add only 1.5% or 3% of each node: the protection of what is saved comes first. The shares are kept in memory, so a node that restarts gives them out anew, as far as it has flash.
