# DS1 (K6): a dataset was listed with variables missing

**Found by** the independent review of `817c83f`.

**How it showed.** Beside a rename, `open_dataset`, exports and backups lacked variables, with no error.

**Cause.** A snapshot was a listing and then a begin, which [stamps](snapshots-and-names.md) mended. Two faults were left. A listing of several pages let its third attempt stand, torn,
and `ls`, `mv` and `rm -r` acted on it. And prefixes share stamps by a public hash, so anyone could keep a snapshot trying until it raised.

**Fix.** After a torn pass, the next one asks only for what has changed since its stamp. Other arrays come as ids. That fits one page, which is of one version, if there are up to
65,536 arrays, or 1 MiB of changes. A listing that is still torn after 10 s raises `Unavailable`, and names an array that changed. A nameless snapshot whose stamp has moved eight times,
or whose listing stays torn, makes a named one, which is one log entry, pins its version and deletes it.

**Tests.** `groups/test_listings.py`, and those under "One version" in `datasets/test_datasets.py`.

**Cost.** Both protocols: `ArrayListing::changed_after` and `Page::unchanged`. A listing raises where it was wrong: while over 1 MiB of entries *under its own prefix* change between every two
pages, or its stamp never rests and it has over 65,536 arrays. A reader that falls back writes the log twice. If it dies in between, it leaves a snapshot under `.passing/`, which
that user's next fallback deletes after ten minutes.
