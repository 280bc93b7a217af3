# An array that replaces another is the same array

Rewrites and restores make a new array, and snapshots name the old one. `chmod` and `purge` must reach both.

| Question | Option | Why not, or why |
|---|---|---|
| Where the rights are | Keep the old id | A map's layout depends on the shape, which a rewrite changes. |
| | Copy each `chmod` to all old records | Its cost would grow with the number of snapshots, which other users choose. |
| | **One shared record** | One lookup for a read, and one for a `chmod`. |
| When arrays are joined | In `Rename` with `replace` | It misses a deletion and a rename in one revision, and would have to walk swapped trees. |
| | **When the old array is freed, with what has its name** | It covers every kind of edit and the undoing of doubts, and freeing is already spread over entries. |
| | **By `Edit::Succeed`, for a restore of a deleted array** | Only the client knows that this is no `--to` copy. |

Only arrays of one owner are joined, and a successor only closes. Otherwise a colleague's rename could purge the owner's snapshots, or open them.

A tree of thousands of arrays is freed over several entries. If its replacement is moved away before that has ended, the rest are not joined. `purge` still finds those by their old names.
