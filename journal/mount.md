# The pool as files

`ncdump`, CDO, NCO, R and their like could not see the pool, so each look needed an export. A classic netCDF file is a header and then raw values at offsets that can be computed, and so is a `.npy` file.
`saltpan mount` computes them, through FUSE.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Format | CDF-2, or CDF-5 where a type or a size needs it | netCDF-4: its B-trees would have to be synthesised. Zarr: most of these tools cannot read it. |
| What names a version | The header, and each array's id and last change, which a begin now reports | The pool's version: any commit by anybody would empty the kernel's cache. The date of the last write: two commits fit in one second. |
| When a version is fixed | At the lookup, and kept for 2 s or until the file is closed | At `open`: the size is asked before that. An `open` that finds its version gone answers `ESTALE`, but the kernel repeats the lookup only once, so with that alone a busy array could not be opened. |
| How long the kernel may keep a name | Not at all | Even one second breaks "a read that begins after a commit sees it". |
| How bytes are fetched | Copy calls | A view: one lost byte would kill the mount with SIGBUS. |
| What keeps the version | A transaction of empty ranges. Each array is begun when it is first read. | One transaction of whole ranges: a known loss fails its begin, and so would hide the header and all the other variables. |
| Subgroups | A file each, with the coordinates that they inherit | One flat file, as xarray's engine has it: netCDF forbids a slash in a name. |
