# Two histories of one directory

Raft orders the logs of one history. A pool can come to have two: old disks resume a directory from before the pool grew, an
operator rebuilds, or a copy of the pool is started. Every node used to take the higher number for the truth, whoever said it, and
delete its own log. Comparing positions more carefully is not enough: the false log is soon the longer, and its term may be the higher.

## Telling them apart

A history forks only where the directory goes on without a live leader's word. So the first leader after a recovery poll logs a
*branch* with a random id, as an entry that changes the voter set in nothing else; a rebuild starts with one. The last 16 are the
*lineage* (`lineage.rs`), and every message carries it beside the sender's newest commit. Two nodes are in different histories if
each has a branch that the other lacks, or if one lacks a branch and knows of a commit beyond it. A node that has merely been away
is neither. A leader's first commit comes just before its branch; that one shows by having the later term and not the later index.

All messages pass one gate (`histories.rs`). Nothing is learnt from another history, and its nodes count as silent. Then
`rivals.rs` rules:

| This node | The other | Ruling |
|---|---|---|
| any | is not at the address on record, as in a copy; or has none, if this node has over three voters and the same epoch | ignore it |
| has a lease | has a later epoch, or a new branch and another address | ignore it, even with no fork in view |
| has no lease, and no branch of its own | restarted with five voters, or with this node's voter set; or was rebuilt on a voter that this node last knew as up | follow its leader: the commits were never acknowledged, or were given up |
| has a branch of its own, and at most three voters | has more voters | halt |
| has a branch of its own, or was given up | leads a live pool with more nodes up; or as many, and this one is the rebuild | halt |
| otherwise | | ignore it |

A halted node keeps all its files, answers every call with the reason, and stays halted through a restart.

## Not forking in the first place

- A voter that hears fewer than three nodes may hear only losses. It waits while more seeds are silent than it has silent members,
  and listens for 1 s in any case.
- A leader announces itself to the members that are down, every 0.3 s. That is news only to a node with fewer voters, or a copy
  would capture the original's node whose address it still has.
- `rebuild-directory` only leaves an order (`rebuild.rs`). At its next start the node polls for 3 s, while other voters hold their
  recovery polls back. It drops the order if a directory runs, if the old one can resume, if another node's log is newer, or if a
  leader committed that the operator was not shown.
- A rebuild keeps the end of the log that is not known to be committed, unless a later leader is known to have committed: that may
  have refused those entries. If no survivor knows of that leader, nothing tells them from acknowledged ones, and they are kept.
  `outcome` of a commit that was given up says "refused": the rebuilt directory has no trace of it, and that is what its data shows.
  So `outcome` can change in both directions (known issue REC9). Only the lost voters knew better, and dropping the end would lose confirmed commits.

## If it goes wrong all the same

A log that is given up is copied first (`store/aside.rs`): the last one that was retired, and three that were replaced. For a day
after a rebuild no shard from before it is deleted.

## What no code can prevent

Six of nine machines are given up, and the rest rebuilt. The six then start, and cannot reach the three. Their disks and every
message that they get are exactly those of a pool that had a power cut and lost three nodes, which nobody rebuilt. The rebuild
happened elsewhere, after they stopped. So whatever they do in one case they do in the other. They could refuse both, by waiting for
all but two nodes; but then no pool would restart with a rack down, and two survivors can be rebuilt too. Waiting for all nodes breaks
the promise to survive two losses. Only the operator knows, so the runbook has the directory removed from a machine that was given up.
If that is forgotten, the smaller pool halts when they meet, and neither loses its log or its shards.

The same holds for a node that is rebuilt and started out of reach. Both are known issue REC6.

Old disks that are a majority of their old voter set, and hear no other node, are a small pool that restarts (known issue CON15). After a power cut it is enough that
they boot first. Only their `seeds` can tell, and an image of the whole machine brings the old ones back. Seeds may be other names of members, so they are counted, not
compared: more must be silent than the old disk has silent members, drained ones included. Four do, unless the small pool had drained or lost nodes.

A node that stopped before a copy was made belongs to both histories. It refuses calls from another address that bring a new branch. But if it
runs without the rest of its pool at the copy's very first start, it sees a pool that has moved, and joins (known issue REC8). It could refuse
addresses that its `seeds` do not name, but a voter that has moved must be heard by the others after a power cut. Rotating the copy's key keeps them apart.

## Costs

- Each message of the directory is 25 to 200 bytes longer. The nodes' protocol is 3. A voter set on flash has a lineage; older ones are still read.
- A restart of the directory logs one more entry. With one or two nodes it takes 1 s longer, and a rebuild takes 3 s longer.
- A pool of which only one or two nodes answer does not start while its `seeds` name nodes that have never run. That includes a pool of three with one down.
- Up to four copies of the log on each node. A node whose log must be replaced does not vote until there is room for the copy.
- For `rebuild_hold_s` after a rebuild, deleting older arrays frees no flash.
- Voters that were given up, and had seen the rebuilt node go down first, do not rejoin until their directory is removed.
- A node that knows of a commit that a restart left out does not follow a leader that has moved, or has joined since. Likewise, remove its directory.

## The simulation

Seeds from 30,000,000 restore disks from before the pool grew, and rebuild: beside a running pool, needlessly, and after three losses,
once or twice. The code before this change broke a promise on 40 of the first 90, and on nine of those (30,000,030 is one) by old disks alone. With it the first 1,500 pass:
`cargo run --release -p saltpan-sim -- 30000000 1500`.
