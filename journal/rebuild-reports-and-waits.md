# A rebuild reports, and waits

[Two histories](histories.md) proved that a survivor cannot know two things: whether the silent nodes are destroyed (REC6), and whether the end of its log was committed (REC9). The proofs assume that it must go on
unattended. It need not. Each question now goes to somebody who can know, and nothing is served that depends on the answer.

## Are the others destroyed? (REC6)

| Option | Verdict |
|---|---|
| Name the destroyed members with `--yes` | No. The order is a file, so an image of the disk would hold the word. Nor can a stopped node know who will be silent. |
| Write the new epoch, and let it serve no program until it is accepted | The first design. But the second history then exists: a node that was only cut off must halt when it meets the pool, and an operator must clean it. It also needs a stored flag, and a check on every call. |
| **Let the order wait, and write nothing** | Taken (`acceptance.rs`). No directory runs, so nothing needs a check. A node that hears the pool again drops its order and rejoins. |

The word must name exactly the members that are silent, lives only in the running process, and holds for one poll. Drained members are not waited for, since they have no part in any directory.
If every member answers, if only with an empty directory, there is nobody to name, and the rebuild goes on. That is why `saltpan up` needs no second command.

A wrong guess: that the voters' diagnosis would always carry the command. A node that had also heard a moved voter gave that problem first. The node that waits now names its own command before anything else.

## Was the end of the log committed? (REC9)

| Option | Verdict |
|---|---|
| Keep the tail, as before | Brings back refused commits in silence. |
| Drop it | Loses confirmed ones in silence. A follower learns of a commit after its user does, so that is the usual case. |
| The operator chooses where to cut the log | Exact, and small. But the operator does not know what each user was told, and users would read the result in silence. |
| Store the tail's commands, and apply them when they are kept | Their locks, incarnations and shards are gone by then. |
| Undo by a restore from the client | Not atomic with the outcome, and it cannot bring back a snapshot. |
| **Apply it, fence what it changed, and undo in the directory** | Taken (`doubts/`). |

**What is certain.** The entries up to the log's own commit index, and those of the newest known commit's term up to that commit, whichever node knew of it. Entries of an earlier term at or after that commit are certainly not committed, and are
dropped. The rest is the tail. The old code dropped the whole tail if a later leader was known, which could lose a confirmed commit. That is in doubt now too.

**A doubt is a set of names.** `Replay` applies one entry at a time, and notes the old and the new name of each node that it changed. Fencing ids is not enough: a deleted array must not be
`NotFound`, and its name must stay free for the undo. A name stands for all that is under it, so one rule covers moved groups and their attributes. Transactions whose names overlap are joined, so a batch is never half undone.

**Undo** puts back what a snapshot of those names had before the tail. An array whose bytes changed is made anew by a reflink, which can fail, so that comes first and is hidden. Purges cannot be taken back, so one is only tried on a clone, and is made when it is kept.

**Collections.** The snapshots are made after the replay, when the names are known. So collections in the tail stop at the certain version. The pool is then fuller than it was, and a commit that had been confirmed could be
refused on replay. From the first such collection on, users' commands are replayed without limits of room. That may commit one that was refused for room, but it is then in doubt, which is safe.

## What failed

- At first every transaction that had been in doubt was answered from the table of doubts alone. Seed 30000015 of the simulation found that a repeat of a kept commit no longer learnt its version. Keeping now gives it back to the record of outcomes.
- Fencing every page of a listing would have stopped `version()` and `stamp()`, which ask for an empty one. Only the first page is fenced.

## Costs and limits

- One more command, for a rebuild with silent members. One decision for each doubt, or `--all`.
- A listing that covers a name in doubt raises, so one user's doubt stops `saltpan ls` of the whole pool until that user or an operator settles it. Leaving the name out would show a deletion that may have been refused.
- A doubt is settled whole. If its first transactions were confirmed and its last refused, neither answer is right for all: the user undoes it, and runs the first again.
- An undo takes one log entry, however large the arrays' maps are. It has not been timed on large ones.
- The ids of the tail's transactions are kept for ever.
- A `keep` or an `undo` in a second rebuild's tail is [in doubt itself](trial-of-the-pool.md).
- An operator who names running machines as destroyed still starts a second history. Commits that only destroyed voters had are still missing, and a quiet log cannot show that.
