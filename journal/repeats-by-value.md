# How does a dataset know what it has taken in?

An append whose steps have labels is placed by them, so a repeat shows. Without labels, only a hidden record showed it. That lasts a day, and its key has the
files' paths and times, the dataset's name and the user. So a repeat doubled its steps after an upgrade ([BAK4](bug-BAK4-append-repeated-after-an-upgrade.md)), a `touch`,
a move or a restore, or with one more file in the command ([FIL6](bug-FIL6-overlap-without-labels.md)).

| Option | Finds | Misses | Needs |
|---|---|---|---|
| Keep the records through the upgrade | BAK4, if the old release's key is computed too | All the others | Code for one old release |
| A list of sources' digests, kept with the dataset | Repeats of what this release appended | All that earlier releases appended, so BAK4 itself; a file that was rewritten with another `history` | A new stored item, which truncation, backup, restore and rewriting must all carry; a pass over every file for its digest |
| **Compare the files with the stored values** | Every repeat whose steps are still as they were stored | Steps that were changed in place since, once the day's record is gone | No stored item |

The first two were only thought through. The third was built, in `transfer/_repeats.py`.

**The search.** Every stored step is a candidate for the files' first, even if the dataset ends before they do, since a file may have grown. One candidate is compared until an element differs. That element's series over all stored steps is then read, and rules out
every candidate that has another value there. With real fields one series is enough, and later files use it again. Tiles and variables that give the same steps are judged together, since a tile of land equals every step.

**What it refuses.** New steps that have no labels, and equal stored ones in every value, such as two dry days. They cannot be told from a repeat. `--start LENGTH` or `--allow-repeats` appends them.
Six tests appended a copy of their dataset for convenience, and now append other values, or pass that flag.

The records stay. They let a command that was killed after its commit end with 0 when it is run again, and they guard `--allow-repeats`.

This code has since been replaced by [one key for each dimension](one-key-for-each-dimension.md).
