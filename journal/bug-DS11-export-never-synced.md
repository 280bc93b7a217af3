# DS11: An export never synced, and deleted the good copy first

**Found by** the independent review of `817c83f`.

**Seen.** After a power cut, the new file was empty and the old one gone.

**Cause.** There was no `fsync`.

**Fix.** Every file and folder is synced before it gets its name, and the parent before anything old is deleted.

**Tests.** `test_datasets.py`: `what_a_command_has_saved_is_synced_*`. `test_files.py`: `the_old_export_is_deleted_only_*`,
`an_ordinary_user_replaces_*`.

**Cost.** An export waits for the disk, with one `fsync` for each chunk of a store.
