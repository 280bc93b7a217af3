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

## Speed

`bench/mount.py`: 830 MB of noisy floats, written through another node, on four nodes of 2 GiB. The machine was crowded (a load of 60 for the first column and up to 180 for the second, on 32 cores), so these are floors. Three runs each.

| | Each request fetched as it comes | With chunks of 4 MiB read two ahead | Aim |
|---|--:|--:|--:|
| Cold, GB/s | 0.18 to 0.20 | 0.43 to 0.53 | |
| Read before, and dropped from the kernel's cache, GB/s | 0.38 to 0.68 | 0.67 to 0.87 | 1 |
| In the kernel's cache, GB/s | 2.3 to 3.0 | 2.8 to 2.9 | |
| `cdo timmean` ÷ a cached local file: first; again | 2.4 to 3.0; 1.0 to 1.3 | 2.1 to 2.6; 1.3 to 1.4 | 1.2 |
| `ncdump -h` of 60 TB, ms | 32 to 37 | 40 to 59 | 100 |

The kernel reads 128 KiB ahead on FUSE, and only root can raise that. A copy call of that size fetches frames and caches no block, which is why the mount reads ahead itself.
A first pass still copies each byte three times, and waits for the mount every 128 KiB.

## Pushing chunks into the kernel's cache

[mount-store.patch](mount-store.patch) sends what is read ahead with `FUSE_NOTIFY_STORE`, and leaves out each chunk's first page, so that the request for it shows where the reader is.
Requests for 415 MB fell from 1,586 to 125. On an idle machine of 32 cores, in turn, three runs:

| | As it is, 4 GiB nodes | Pushing | As it is, 1 GiB nodes | Pushing |
|---|--:|--:|--:|--:|
| Cold, GB/s | 0.53 to 0.95 | 1.06 to 1.21 | 0.92 to 1.17 | 0.98 to 1.03 |
| In the node's cache, GB/s | 1.43 to 1.59 | 1.62 to 1.89 | 1.36 to 1.68 | 1.11 to 1.25 |
| Straight after that, GB/s | 4.4 to 4.8 | 5.6 to 6.1 | 4.5 to 4.9 | 0.67 to 0.71 |
| `cdo timmean`, s; a local file takes 0.48 to 0.72 | 1.40 to 1.57 | 1.35 to 1.61 | 1.53 to 1.94 | 1.71 to 1.80 |
| Again | 0.97 to 1.12 | 0.96 to 1.03 | 0.91 to 1.08 | 2.43 to 2.57 |

It was not taken. Pushed pages are charged to the mount's cgroup, and not to the reader's. Under a cap they are evicted while the first pages stay, so that nothing shows where a second reader is.
CDO gained nothing. Its second run, which asks the mount for no bytes, takes 1.5 to 2 times a local file's in this benchmark, so no way of serving reads can reach the aim of 1.2.
That cause was not found: on the crowded machine, with 415 MB and no time coordinate, the same ratio was 1.0 to 1.3.
