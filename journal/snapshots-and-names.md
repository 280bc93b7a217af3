# A snapshot that never existed

**Problem.** `Pool.snapshot` listed the names under a prefix, and then began a transaction on those arrays by id. Bytes have versions and names do not,
so a rename in between gave a state that had never existed: with two arrays being swapped, one was missing in 856 of 3,314 snapshots. Exports, backups and
`open_dataset` all start so. An independent check found it by reading what the documents promise; no node has to fail.

| Option | Why not |
|---|---|
| List again after the begin, and compare | An array that is renamed in and out again is missed, and a long listing is paid twice. |
| Begin at the listing's version | Exact for one page, but a long listing has a version for each page. |
| A named snapshot, deleted at once | Exact, but a reader would write the log twice, and leave a snapshot behind if it died. |
| One stamp for the whole catalog, as there was for renames | Somebody else's import would keep every reader trying. |
| **A stamp for each prefix** | |

The catalog keeps, for each of 4,096 hashes of prefixes, the version at which a name or attributes under it last changed. A snapshot stands if the stamp
is the same before the listing and after the begin. That costs two round trips. Under a prefix that changes without pause, it [falls back on a named snapshot](bug-DS1-torn-listings.md).
