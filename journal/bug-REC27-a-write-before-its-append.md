# The rest of REC27: a part's write before the append of its rows was dropped

**Found by** a developer (a model), as what [the first fix](bug-REC27-a-write-to-appended-rows-was-dropped.md) left.

**How it showed.** A part wrote `a[3:4]` of three rows, and another then appended a row. Every end call returned, and the row was committed as fill values. Parts that ran at once got this or an error, by chance.

**Cause.** A part was checked against the appends before it, and not against those after it.

**Fix.** A part's record says whether an index names only rows beyond the length that it saw. Before the leader logs a batch's end, it puts those ranges through the same check (`check_may_publish`), and the batch raises `ValueError`.
The mark takes the place of `SeenLength::is_from_end`, which was stored and never read. So nothing stored changes its shape, and every entry applies as before.

`[-1:]`, `[:]` and a slice that starts inside the array mean the rows that were there, as in a transaction, and stay allowed before an append.
The first attempt refused every slice that ran past the end. The simulation showed that too wide: its programs say "all rows" with a large stop.
Its checker took this bug's batches for sound. It now fails if one commits, and allows `ValueError` for those alone.

**Tests.** `transactions/test_lengths_in_batches.py::a_batch_is_refused_if_a_part_wrote_rows_before_their_append`, and the one after it for what must still work.

**Cost.** A batch that appends to an array is refused if another of its parts has a slice wholly beyond that array's end. The nodes' protocol has a new number.

`operations/test_format_9.py` replays a log in which `406616a7` set that bit with its old meaning, and finds the batch committed.
