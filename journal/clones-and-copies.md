# Clones and copies: no identity is taken on trust

Ends [the rest of KN10](bug-KN10-a-clone-that-has-only-voted.md) and [REC31](bug-REC31-a-copy-captures-a-node-that-lacks-members.md). Where those entries and this one differ, this one describes the code.

## A clone of a voter (KN10)

A frozen voter and a clone of its disk can each complete a quorum, unless the voters on the original's side know of the clone before it votes.

| The clone enters | Rule | Why it holds |
|---|---|---|
| Under a leader | It asks for admission only after its `Join`. | The `Admit` entry follows the committed `Join`, so three of the other four have applied that, and refuse the original. |
| By a recovery poll, while a leader is heard | Not before its `Join`. | Waiting only before the admission left this way in: a voter that is not admitted within 3 s polls instead, and opening a large flash takes longer. |
| By a recovery poll, with no leader | Each node that answers raises a fence (`fence.rs`) against the voter's other processes. | The poll needs every voter's answer, or an operator's word. The original's messages are dropped, and the first that it gets makes it start over. It then needs a leader or all five answers. |

| Option | Why not |
|---|---|
| The instance in the `Admit` entry | It covers only the first row, and changes the log. |
| Count a voter only once three others have its `Join` | After a power cut nobody has joined, and two losses in that moment would stop the pool. |
| A fence that only drops messages | A stray clone, or a late poll of a dead process, would silence the sound voter for good. Starting over is always safe, so the fence asks for that. |

Two versions failed first.

- A fence lasted until its voter was admitted anew. On seed 15 of `hazard_2_two_nodes_suffer_anything_while_any_others_restart`, a dead process's poll arrived after its successor's. That successor led, and the node that had fenced it was behind, so it never sent the message that says so, and never caught up.
- So a node dropped all its fences when it was admitted. But a voter that has had no leader for 2 s asks for admission too, and 4 of 12 seeds of the new test then missed a commit. It now drops only the one against the leader that answered.

**Cost.** A restarted voter votes only once its shards are open and it has joined. Each Raft message has up to 40 bytes more.

**Tests.** `consensus::a_voter_makes_no_quorum_once_its_clone_votes` and `nor_does_it_if_its_clone_entered_a_start_with_no_leader`, on 12 seeds each.

**What remains.** A machine that is copied with its memory has the same instance, and sends the same bytes: each voter sees what it would see if a partition had moved one process.
Fences are in memory, so the original is also let in if the clone has yet to join and both voters on the original's side have restarted and been admitted since its poll. Those two then have the disks and the messages of a run with no clone.

## A copy of a pool (REC31)

The two have one key, so each node had to tell the other pool's callers by its record of addresses, and that record can lack members. With different keys no connection is made at all.

| Option | Why not |
|---|---|
| Each node records the key that it last ran with, and `renumber` refuses that | A node of an older release, or with an empty disk, has no record. A key that was rotated while the original was stopped would pass, although the original has it. |
| A number for the renumbering in every message | A disk from before it could never rejoin. |
| **`renumber --new-key` makes the key, and every node's `renumber` checks that it was made for this very list** | Chosen. It needs no state on the nodes. The first 8 bytes of the secret are an HMAC of the list under the other 24, so the key's file keeps its format. |

`saltpan up` renumbers its stand-ins without a new key. It lists only its own layout, and does not start a copy while the original runs.

**Tests.** `faults/test_recovery.py::test_a_copy_does_not_capture_a_node_that_lacks_some_members` and `faults/test_lost_and_moved_nodes.py::test_renumber_needs_a_key_that_was_made_for_its_list`.

**What remains.** An operator who gives the new key to the original's machines, or shares one key file between both, has done exactly what a move of those machines needs.
