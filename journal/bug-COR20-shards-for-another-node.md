# COR20: a node took shards that were meant for its address's last owner

**Found by** an independent tester (a model), by reading.

**How it showed.** In simulation, a new node starts at a dead one's address while that one still has its lease. It stored what writers sent to the dead node, and acknowledged with its own incarnation.
The directory turned each such record down, so 300 commits were topped up 5,511 times. It would also have obeyed a `Discard` for the dead node, of a shard that it had just been given in its own right.
No run showed a copy lost in that way.

**Cause.** Requests between engines named an address, and no node.

**Fix.** Every request names the node that is meant, and any other is silent. That replaces the one such check that there was, in the reply to `Report`.

**Test.** `engine::every_commit_has_three_copies_although_two_members_have_one_address`.

**Cost.** A byte or two in each request.
