# A trial of resuming, rebuilding and upgrading

The aim was to make [consent](consent-and-addresses.md), [the rebuild](rebuild-reports-and-waits.md) or [the upgrade](upgrades.md) lose a confirmed commit, answer from a second history,
or show a refused commit. Two ways were found, and both take two rebuilds. Both were reproduced in a test before they were mended.

## A decision in the tail of a later rebuild

A `keep` or an `undo` that the lost voters had refused stood as final. A refused `undo` thus destroyed a confirmed commit.

| Option | Verdict |
|---|---|
| Skip the decision, and leave the doubt open | The commits after it fail on replay with `InDoubt`, though they may have been confirmed. |
| Add those commits to the old doubt | After a refused `undo`, neither answer gives the first change back. |
| **Make the decision a change in doubt** | Taken. |

A decision now has two parts. Restoring names and snapshots is done at once, and each step returns what would undo it. Purges, letting versions go and recording the outcome cannot be taken back,
so on replay they wait until the new doubt is kept. Undoing the new doubt opens the old one again.

The first version passed its examples and 256 random cases. Longer runs of a new property test, with two to four rebuilds, failed within 500 to 6,000 cases, for two reasons:

- Keeping a doubt let go of a deleted snapshot's version, although a later undo in the same doubt had brought that snapshot back.
- A doubt that was open again lost its fence while the decision above it was replayed, so a refused deletion went through.

Both are mended, and 40,000 cases pass.

## Doubts of two rebuilds that overlap

With `g/a` in doubt, the attributes of `g` can still be set. A second rebuild then puts all of `g` in doubt, and its first snapshot has the doubtful write. Undoing the write and then the attributes
brought the undone write back. Now an undo waits for any later doubt above it, and `--all` starts with the newest. Keeping needs no order.

## What held

A pool of six nodes, and for the last item one of three, went through this once, by the documented commands.

- **Upgrade.** `1b35f8d7` wrote 84 arrays of three owners: datasets, a tree, six snapshots, tiles, a purge and a batch. One node was killed early, and the rest under an open batch. 0.2 ran without the first,
  and the others were upgraded one by one. Each release refused the mixed pool, and the late node came through by `saltpan checkpoint`.
  Of 474 facts (bytes, attributes, order, who may read what, outcomes), 459 were equal, and 13 were of the markers that groups replace.
  The other two are of a dataset with one stranger's variable, which is refused until it is settled. In an old snapshot it stays so, which the manual now says.
- **Resuming.** After a power cut with two voters away, `status` named the exact command. `resume` refused no names, too few and too many, and so did a misplaced `move-node` and `--accept`.
  The two lost voters and an old image of a third did not start a second history, nor with a witness and `--lost`. When all were back, they read the newest commit.
- **No operator.** The pool went on after losing its leader and another voter, and `saltpan up` needed no second command.
- **Small pools and addresses.** The stopped pool waited for `resume`. A node at a new address was refused until `move-node`, which itself refused a node that still ran. A `renumber` that forgot one node
  stopped the pool until that node had the list too, and lost nothing. Meanwhile `status` named the remedy, but also called the other two nodes "not answering", which they were only to the forgotten one.

The conversion of `817c83f`'s pools was only read.
