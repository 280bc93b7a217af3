# A receipt counts while its rows are there (ADT1, K120, RKD8, RKD9)

## The problem

A key's receipt lay in a table that was named by an array's id. So it outlived rows that were cut, which lost them at the next load, and it
died with the id at a restore, a clone or a rewrite, which doubled them. A dataset's receipts were salted with its first variable.

## The rule

A receipt vouches for an array if the array has what the receipt's commit wrote. The directory decides that, in one query, from the version at which the receipt was written.

- **Truncations.** Each array keeps the rows of its last 1,024 keyed appends, and its last 64 truncations. A truncation sorts earlier commits into whole, cut, and perhaps cut. An update is judged by the rows that a second slot notes. At first it was judged by those that its repeat declares, which was wrong (TRY4).
- **New arrays inherit.** A restore, a clone or a rewrite asks the same query at the source's version, and appends the survivors of all users to the new array's table as sorted records.
- **A receipt is never rewritten,** since a snapshot may need its version. A key that is used again takes another bucket, found by hashing the count of its earlier uses.
- **A dataset's key** is stored if any variable of that dimension has it. A receipt that is older than a variable does not count for that one.

## Options

None of the rejected ones was built. Their costs are from reading.

| Option | Verdict |
|---|---|
| Receipts as directory state, by array | The cheapest in memory. But staging, joint commits, unsaved steps and undo would each need them, and the tables must stay for 0.4's keys. |
| Receipts in a hidden range of the array's own map | Snapshots and clones would follow for free, but every count of an array's bytes would have to leave the range out. |
| Snapshots list the tables | Every reader of a snapshot would have to hide them, and truncations are not helped. |
| The receipt holds the length at its begin | That is only a lower bound, since appenders do not wait. A second commit with the true row doubles the cost, and a part has none. |
| Walk the array's log of commits at a truncation | It has 100 lines, may be squeezed to one, and a line that both writes and appends has no count of rows. |
| The new array refers to its source's tables | The directory could not tell how long to keep them, and a backup needs a list anyway. |
| **The directory notes keyed appends, and judges by the table's own stamps** | Chosen. The tables are unchanged, so 0.4's receipts count. |

## What it costs

- A new key makes the calls that it made before. On an array that has inherited keys of its user, it also bisects those: three more calls to the directory.
- A key that has been cut and stored again n times takes n more begins. 70 such rounds of five keys took 80 s on a machine with a load over 100.
- Each array with keyed appends is charged up to 80 KiB of the directory.
- The table of a shared array is readable by all, so that its owner can roll it back with a colleague's keys. It holds hashes, so a key can be guessed, as names can be listed. A private array's stays private.

## What testers found

Two independent testers (models) had half an hour with the first version, and showed ten bugs in it: TRY2, TRY3, TRY4, TRY6, TRY7, TRY8, TRY9, TRY13, TRY16 and BRK3.
Eight were new since 0.4. The model test had one array, one user, one dimension and appends of one row, and each find lay outside those.
A third tester then showed FLT3, FLT4, FLT8 and FLT9. Most come from receipts that lie apart from the array, in tables by user and by group. So many siblings mean that this place is wrong: the first two options above deserve building.

## What is left

- FLT3, since a group's receipts count from an array's publication, not from its move into the group. FLT9, since an inherited receipt has no version by which to judge other arrays.
- TRY2 after a restore of one array; TRY3, since a variable does not note which group's table has its receipts; TRY13, since nothing notes an array's length at finalize.
- KEY1: inherited receipts have no rows, so a cut into a restored array's first rows makes their keys raise `ValueError`. So does a cut of more than 1,024 keyed appends, any under 0.4, and one that 64 others have followed.
- KEY2: `doubts undo` makes its array in the directory, which hands on nothing. Nor can a user carry another's private table, such as one that 0.4 made and that has not been used since. That gives a warning.
