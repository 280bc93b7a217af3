"""The finer rules of each subcommand of `saltpan.cli`, with which its `--help` ends."""

EPILOGS: dict[str, str] = {
    "import": """
Values are kept raw. Strings are stored at the width of the longest. One chunk of a file must
fit in memory. The import fails if a source changes before it has been read to the end.
Icechunk's virtual chunks are not followed.

Keys. Numbers and dates must be strictly monotonic in the result. Files are sorted by them, but
give a series in its order if it repeats steps, or if its key is a count with no date. A
coordinate of other text keeps the order given. `--from-name` finds a whole number, even 112000
for November 2000, or an ISO date, unless `--name-format` says otherwise. Steps with equal keys
are not merged if another time along the dimension or a date in an attribute differs, or if a
float key is too coarse. The error names the option that overrules this.

Tiles are placed by `domain_decomposition` (FMS), `DOMAIN_position_first` (NEMO, XIOS; inner
halos are left out) or `partition` (ROMS, CROCO). Cells that they share must be equal, unless
`--overlap` says which counts. The layout may change between periods.

Files may hold different variables, in different periods. What they share must agree, and is
kept once. Of grids that differ by round-off, and of attributes that change no value, the first
is kept, with a warning. Add a static file that has a dummy time with `--append --drop time`,
and a second grid of one name with `--append --rename`. `--append --overlap last` fills gaps in.

Room. An append needs room for its files once. It needs it twice if it also replaces steps, adds
a variable, widens a valid range or leaves gaps, and room for a copy of the dataset if it
recodes or lengthens a later axis. The first task needs about 2 KB of memory for each file.

In place. A variable is copied, with a warning, if its type, packing or fill value differs
between files; if it has strings, records, or a filter such as bzip2 or szip; or if a chunk is
over 1 GiB or an eighth of the node's memory. Zips and Icechunk are refused, and so is an append
that would rewrite the dataset. The node checks the mode and POSIX ACL of each file and of each
folder above it. Follow a running model with `--append --overlap last`, since `--overlap first`
keeps the old index of a file that has grown. A variable without steps whose file has changed is
then taken from the files given, with a warning and no comparison.

On S3, zips and Icechunk are refused. A file with virtual datasets is fetched whole into TMPDIR,
and so is a variable that cannot stay in place.
""",
    "stage": """
Staged chunks are a cache, on the flash of the node that decodes each, and are fetched again if
that restarts. They fill the flash up to 60%, and give way to saved data beyond 70%.
A full cache keeps what it has, so a sweep of more than fits fetches only the rest.

`--keep` writes the values back in commits of up to 128 MiB, so it needs write permission and
quota, and can be interrupted and repeated. If files have changed or are gone, it keeps what it
can, and then fails with their names. It is refused while snapshots, clones or other arrays need
the same files, unless you give `--leave-others`.
""",
    "archive": """
One store takes up to 16,384 arrays and 256 TiB. Its chunks have up to 4 MiB, in Blosc with LZ4.
It has the values of when it was written, and cannot be imported in place. A type that Zarr
lacks is raw bytes, with the attribute `saltpan_dtype`.

Reads of a chunk whose file is damaged or gone raise, and work again once its bytes are put
back. `saltpan stage --keep` brings the values back to flash.

The pool deletes a store, whole, within seconds once no array, snapshot, clone or view maps any
of it. It keeps one that may be the only copy of something lost, which `saltpan status` notes.
""",
    "export": """
Formats:
- netcdf4 keeps groups, enums, and an imported file's chunks and zlib compression. Byte strings
  become characters along one more dimension, complex numbers records, and timedeltas integers.
- zarr holds every type, and keeps an imported store's format, chunks and shards, with
  Zstandard. Its attributes are JSON, so a NumPy number comes back as a Python one.
- classic holds what `saltpan mount --help` describes, and refuses anything else.

Outside netCDF-4, an enum's labels become `flag_values` and `flag_meanings`. `--range DIM=N`
keeps the dimension.

A helper must be the same user's, and have the same path to FILE's folder. It may come late,
pause or die, and the leader does what is left. A task of srun that meets no leader within 30 s
does the work itself; `--no-helper` saves that wait.

`--overwrite` replaces a plain file, a store that holds nothing else, or an earlier `--split`.
An export that is killed as it replaces a series, or a store on NFS or Lustre, leaves the old
files in FILE.replaced-*. A series that has its file number 0 is whole. A killed export or
backup also leaves .NAME.*.partial, which your next one into that folder removes: at once if it
has the same name, and otherwise after 12 hours.

On S3, `--overwrite` is only for one netCDF file, and helpers are refused. Two writers to one
name are kept apart only if the server honours If-None-Match. A kill can leave a multipart
upload, for a lifecycle rule of the bucket to remove.
""",
    "truncate": """
Rows that are locked cannot be cut off. Nor can elements to which counts or positions refer, so
cut a contiguous ragged array along its instances first, and then along its samples.
""",
    "cp": """
The copy is yours, and no more open than its source or your umask. It rests on the same files as
its source, and `stage --keep` or `archive` of one does not change the other. Lost bytes are
lost in every array that shares them.

Your quota counts what you write to it, and what its source has since overwritten or deleted:
once, however many clones you have. The source's owner is never charged for it, so their writes
can put you over your quota. You can then overwrite what you pay for, but add nothing. Its map
counts in your share of the directory.
""",
    "diff": """
It exits with 1 if they differ, and with 2 on an error. A NaN equals itself. Owners, dates, and
the chunks and compression of an imported file are not compared.
""",
    "backup": """
Scratch arrays, snapshots, quotas and the progress of jobs are left out. Clones are saved in
full, and so take more flash once they are restored. `--since` must name a backup of the same
user and pool, on the same file system. Its files are read to check them, and either folder can
be restored or deleted without the other.

The folder appears without an array, and the command names it and exits with 1, if the array:
- fits in no file, was purged from the snapshot, or is closed to you;
- has lost bytes (a backup by name, of arrays that have one owner, then saves nothing);
- is another user's, and the disk is full;
- has an owner whose arrays have 16 times more unwritten bytes than written ones, and 16 GiB
  more. Bytes in place count as unwritten. Back such an array up by its own name, or its
  dataset's.

On S3 unwritten bytes take room, and `--since` and helpers are refused.
""",
    "restore": """
What it changes:
- A restored array is a new one. It has the permissions of the array that it replaces, or else
  the saved ones, but is never more open than its source.
- A restored group has its saved attributes and order, and keeps its permissions if it exists.
  It keeps its present attributes, with a warning, if you may not change them, or if the restore
  replaces nothing. Restoring an array by its own name leaves its group alone.
- What was made since stays, with a warning.
- An operator gives everything to its saved owner. Anyone else owns the copies, and leaves out
  what other users had put beside their own.
- With no NAME, `--to trial` puts ocean at trial/ocean.

It changes nothing, and says what to do, if a variable would be read at other coordinates than
its values belong to, if an array's name is now a group's or the reverse, or if a name or an
array has changed hands. A variable that was saved without its coordinates is restored into its
dataset only if those have merely been appended to since. Otherwise use `--to`, and move it.

Until it commits, the directory must hold both the old arrays and the new. From about 4,000
arrays it swaps whole groups, which programs must then open again too.

An operator's restore from a folder that a user owns makes and replaces only that user's arrays,
and only where they could. A backup on S3 counts as the caller's own, so an operator should
restore only from a prefix that users cannot write.
""",
    "purge": """
It takes each array of yours that has NAME, has it in some snapshot, or was deleted or replaced
there, and frees that flash. It cannot reach a view that is already open, or a copy.

If it fails, it has still done its part. The error names each array that is left in another
user's snapshot or program, and the purge that removes it. That one also purges whichever array of
yours has that name now.
""",
}
