# Which array a restored copy is

`chmod` and `purge` reach all the forms of an array. At first a new array was a form of whichever it replaced by name. That is wrong for a restore after renames (TOL1, TOL8).

| Option | Verdict |
|---|---|
| Join a copy both to its source and to what it replaces | Two arrays that were swapped become one, and a purge takes both. |
| Join it to its source while it is hidden, always | A restore that fails would have parted the source from its live successor, and so from later `chmod`s. |
| Keep only a link from each form to the next | Each read of a snapshot would follow a chain as long as the number of snapshots. |
| **Keep the sets, and add the links for parting them** | Chosen. |

A restore records each copy's source. When the source's array is freed, the source and all that it had replaced go to the copy. Later forms follow. If something that the same restore did not make takes the freed name, the array lives on in that, and the record waits.
