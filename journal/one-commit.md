# One change to a dataset is one commit

**Problem.** Transactions are atomic, but a dataset's change was built from several of them, by name: rows, then a rename, then each variable's attributes.
An error could come between any two, a lock could be lost with nobody noticing, and a name could pass to another array.

| Option | Why not |
|---|---|
| After the first commit, retry the others until they succeed | The process can die, and readers see the halves. |
| Stage everything as new arrays, and only rename | An append would replace every array, and end everyone's handles. |
| Make the commit depend on the append's lock | It says nothing of writers that take no such lock. |
| **Let a commit carry conditions, and edits to the catalog** | Chosen. |

## The revision

A `Revision` (`crates/saltpan-proto/src/revision.rs`) names by id the arrays that it relies on, and says which of their name, permissions, attributes, bytes and length
must be as they were at some version. It can require that no array has appeared under a prefix, or that a name is free. It renames, deletes, and sets attributes and
permissions. It is made alone, with a truncation, with a transaction's commit, or with a batch's. The directory checks all of it before it changes anything, under the entry's budget.

Names and attributes have no versions, so they cannot be hidden while a batch is published over many entries. A batch whose revision has edits is therefore
published in one, and pays for that beforehand. One that has only conditions and a receipt is published as before, at any size: both are settled in its first entry, after which it cannot fail.

The locks for appending and publishing remain, so that ordinary writers take turns instead of refusing each other. Nothing is lost if they are.

## Errors

Every step but that commit changes only locks and hidden arrays. `Revision` in `python/saltpan/_revision.py` encloses the call, and turns an `OutcomeUnknown` from before the commit into
`Unavailable`. What follows the commit is tidying up, whose errors are dropped: the directory removes what is left.

## Doing it once

A revision can make a *receipt*: an empty array under `.staging/`, kept for a day. A repeat finds it, or else cannot commit because its name is taken.

- A delayed append or region leaves one. Once that could have expired, [the arrays must show](bug-DS40-receipt-expires.md) that the write is harmless.
- The delayed chunks of new variables commit one by one, each only while the receipt is absent. The last task makes it.
- The chunks of a hidden array commit only while it has its hidden name.
- An appending import deletes its receipt as its very last step, since importing the same files again may be meant. A run that finds one checks that the steps are still there,
  warns, and adds nothing. A process that is killed after that step cannot be told from one that exited, so [a record stays](bug-DS41-import-killed-as-it-ends.md).

## Checks

`tests/datasets/test_one_commit.py` fails 25 operations at each of their calls to the pool, beside a writer and a reader, and kills their node at three moments of each.
It also lets appends, new variables and attributes cross with no locks at all.
The simulation's commits carry revisions on seeds from 9,000,000. `crates/saltpan-directory/tests/directory/revisions.rs` tries each condition against each kind of change.

## What it cost

- **Format and protocol**: three commands, one call, and in the directory the version of each array's last truncation. Older nodes cannot read them.
- **Speed**: an append in place now also takes the publishing lock, which is four more log entries, and looks at the dataset again. A delayed write leaves a receipt for a day.
- **Availability**: a change that another has crossed is refused, where it used to succeed wrongly. That includes an append beside a raw `append`, or beside a new variable along
  its dimension, and a region whose array is truncated anywhere. A batch with edits is limited to about 60,000 pieces.
