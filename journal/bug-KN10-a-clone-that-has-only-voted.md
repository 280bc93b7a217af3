# The rest of KN10: a clone that has voted, and not yet joined

Fixed since: see [clones-and-copies.md](clones-and-copies.md).

**Found by** a developer (a model), as what [the fix](bug-KN10-a-replaced-voter-made-a-second-quorum.md) left.

**How it shows.** A frozen voter's clone is admitted, and commits with two of five voters. Before its `Join`, the original wakes beside the other two, and they answer without that commit.

**Why it is open.** The other two must be able to tell from their logs that the original has been replaced. The entry that they have, `Record::Admit`, names a node and no process, and the log's format is fixed.

| Option | Why not |
|---|---|
| Put the instance in `Admit` | A new format. A late request of a dead process could then silence the sound voter. |
| Let a restarted voter count only after its `Join` | After a power cut no process has joined, and a `Join` needs a quorum. It needs a second kind of admission beside the recovery poll's, and was not built. |
| Anything, for a machine that is copied with its memory | Both have the same instance and send the same bytes. No voter can tell two of them from one that a partition has moved. |

**Test.** `consensus::nor_does_it_if_its_clone_has_only_voted`, which is expected to fail. The one before it is its control.
