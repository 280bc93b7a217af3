# DS10: An export destroyed files

**Found by** the independent review of `817c83f`.

**Seen.** `--overwrite` deleted any folder, a store with the user's notes in it, a pipe, or a model's own numbered files. Without
it, a file that was saved under the name while the export ran was replaced.

**Cause.** The export looked once, at its start, and then renamed by path.

**Fix.** `_find_old` accepts only plain files, stores that hold nothing but metadata and chunks, and parts that a split export has
marked with their own name. It is asked again before the renames, which replace nothing else: `RENAME_NOREPLACE`, or a hard link
where that is lacking (`transfer/_replacing.py`).

**Tests.** `test_datasets.py`: `an_export_never_replaces_*`, `a_split_export_deletes_only_*`, `an_export_without_overwrite_*`.
`test_files.py`: `an_export_keeps_a_store_*`, `a_split_export_keeps_*`, `what_takes_the_name_*`.

**Cost.** An old store is listed twice. A symbolic link is no longer replaced. Where there are no extended attributes, the user
deletes the surplus parts of an earlier series.
