# Pinning a tree

A snapshot, an export, a backup and a mounted file each need names, attributes, shapes and bytes of one version. The directory keeps old bytes and lengths, but only the newest names.
Each caller listed, began a read of nothing at a later version, and checked that no name had changed. That gave STR1, STR5, RCD1, FIL1 and FIL7.

| Option | Verdict |
|---|---|
| The directory keeps old names while they are pinned | It needs a new stored structure, and lets one user make the voters keep others' renames. |
| One answer with the whole tree | 80,000 arrays with their attributes fit neither an answer nor a node's memory. |
| A named snapshot each time | Two log entries or more for each `open_dataset` and each `stat` in a mount. |
| **Pin the version of the listing** | Chosen. Whatever changes after the listing does not matter, so nothing is checked afterwards. |

Before each page, the node holds every version from then on, for at most 2 s. The program then pins the arrays that it chose, 2,048 to a call, and gets their lengths at that version.
A program that takes longer may find the version collected, and lists again. The hold is short because it delays every user's collection.

Names that change by more than 1 MiB between any two pages still cannot be listed. For those the passing named snapshot stays, inside the same call. Without it, one user's renames could stop the backup of the whole pool.

A pin takes 256 bytes of its user's share for each array, where a range took 2 KiB. Large nodes charge up to 2 KiB, so that a heartbeat names no more pins than it could before.

On three stand-ins, with a load of about 90 on 32 cores, as means of 50 calls in one run:

| | `bfc7fe74` | Now |
|---|--:|--:|
| `pool.snapshot` of one array, ms: idle; beside a writer | 2.4; 3.8 | 1.9; 2.6 |
| `stat` of a mounted file, ms: idle; beside a writer | 5.1; 11.9 | 4.6; 9.0 |
