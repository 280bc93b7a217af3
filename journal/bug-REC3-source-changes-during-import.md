# REC3: A source that changed during its import came in as zeros, or as a mixture

**Found by** the independent review of `817c83f`.

**Seen.** A file was truncated or rewritten, or a store moved away, and the command succeeded.

**Cause.** The source was looked at only when it was opened. The libraries read what is missing as zeros.

**Fix.** `Reader.open` compares the size, mtime and ctime of every file and folder before and after, and nothing is published or
marked as done until it has. A join compares all its files again before it publishes. A store is read through a descriptor of
its folder, since nothing in it shows that a folder above it was away for a while.

**Tests.** `test_recovery.py`: `a_file_that_changes_during_its_import_*`. `test_files.py`:
`files_that_change_during_their_join_*`, `a_store_whose_parent_is_away_*`.

**Cost.** Each file of a store is looked at twice in a plain import, and six times in a join. A `chmod` of the source during the
import fails it too.
