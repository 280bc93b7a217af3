# USR9: one user filled the disk of a default pool of stand-ins

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** One user appended until `NoSpace`. A second user and the operator were then refused 24 bytes, and `status` said `healthy`.

**Cause.** Each stand-in offered nine tenths of the same file system. Shares and reserves are parts of the sum, so none applied.

**Fix.** `saltpan up` divides 80% of the disk's free space, with what the pool has taken, among the stand-ins on it. It writes that to the setting `flash_share` whenever it starts a stopped pool.
Nodes that are added to a running pool join with as much as the others. `up` then divides the disk anew, and every running node follows its setting down, as far as leaves it 80% full.

| Other option | Why not |
|---|---|
| Write `flash` itself | A later `up` could not tell it from the operator's. The replica's room would also grow to all that one node's `flash` leaves. |
| Divide it anew before new nodes join | Tried. The directory learns what a node offers only when it joins, so new ones got half as much data, and `test_new_nodes_take_votes_and_a_share_of_the_data` failed. |
| Divide the disk's size | Most disks are partly full of other files, so the shares would still not apply. |

**Tests.** `one_user_leaves_flash_for_the_next`, also `in_a_pool_that_has_grown`, and `stand_ins_offer_no_more_than_their_disk_has_free`, in `limits/test_limits_by_default.py`.

**Cost.** A default pool takes at most 80% of what was free. In a pool that has grown while it runs, the nodes keep the limits, but the directory goes by the old offers until they restart. So `status` may name the wrong limit or none, and a node that restarts alone gets less data than the rest. That is the open bug OPS24: only a node that joins tells the directory what it offers. Files that others write later can still fill the disk.
