# SEC1: a user's bytes could pass for frames of the directory's log

**Found by** the independent review of `817c83f`.

**How it showed.** An unprivileged user put frame headers into fill values. After the next restart every voter took its log for damaged, and
the pool stayed down. With a forged generation of 2^64-1, `rebuild-directory` reported success and changed nothing. At the level of the store, a forged entry was replayed as committed.

**Cause.** The two files are reused and never cleared, recovery tries every page, and the checksums had no secret. The generation wrapped.

**Fix.** Header and payload each have an HMAC-SHA256, cut to the 64 bits that the checksums took (`store/secret.rs`). Nobody can try a guess but by waiting for a restart.
The payload needs it too: a user can make two payloads with one XXH3, and a torn write could mix them. Snapshots are frames of the same files.

The secret is random and the replica's own, so rotating the pool's key does not touch it. It is on the first two pages of both files, where no user's bytes ever lie, and any one copy will do.
Generations are added with a check.

A file without a MAC is still read, if one of its first two pages says that it is one, and only frames of the generation that those pages name count. The first start rewrites
both files, one after the other, so a power cut leaves one whole. Generations begin again at 1, and any with a MAC outranks all without. That also frees a log whose counter had been forged.
One thing cannot be told after the fact: a frame that was planted before the upgrade with the very generation of its file. That first start takes it as the old release would have.

The entries themselves are converted too: see [REC7](bug-REC7-pools-of-format-3.md).

**Elsewhere.** A watermark file is read at its first page alone. A slab's slots are in a table of their own, where no shard ever lies. Neither is searched for records.

**Cost.** The log's frames are format 4, which an older release refuses. Two pages more for each generation. SHA-256 of all that is logged, in place of XXH3.

**Tests.** `store/forgery_tests.rs`, with 200 conversions that each lose power three times; `bytes_in_an_old_entry_are_never_taken_for_a_batch`;
`test_fill_values_are_not_taken_for_frames_of_the_directorys_log`; `test_no_fill_value_of_a_users_keeps_the_pool_from_restarting`.
