# A read through the mount is whole, or its program hears of it

libnetcdf's reader of classic files hides failures in two ways. It pads a short read with zeros. And when the read of the upper half of its buffer fails, it returns the error but keeps the stale half,
from which it answers the next call without asking the file.

| Option | Result |
|---|---|
| `EIO` through the page cache | The kernel makes the read short, so zeros (FIL3). |
| `EIO` with `FOPEN_DIRECT_IO` | Tried. The error arrives, but a program that caught it and read on got another step's values. A read of over 1 MiB, as with `ncks --bfr`, takes several requests and can still be short. |
| Also refusing only long reads beside a known loss | Tried. netCDF4 then could not open the file, and called its format unknown. |
| **Direct I/O, refusing the open of a file with lost bytes, and `SIGBUS` for a later failure** | Chosen. It is what a mapped file or a view does. |

A failure that may pass, such as a full share, is tried again for 10 s first. `.npy` files keep the page cache and `EIO`, since NumPy checks the length of what it read.

One case is left. If the mount's own process is killed, the kernel answers in its place. A read of over 1 MiB that is under way then ends short, and a program that reads on after the error can meet the stale buffer (`test_killed_mount.py`).
A second process that holds the FUSE device could answer in the mount's place. It was not built: the requests that the dead one had taken would hang before Linux 6.9, and a job's end kills both.

## Cost

`python bench/mount.py 4GiB`, with a load of 86 to 113 on 32 cores. Both were cut off after 100 s, so the figures are of one to three runs.

| | `bfc7fe74` | Now |
|---|--:|--:|
| Cold, GB/s | 0.18 to 0.27 | 0.16 to 0.20 |
| In the node's cache, GB/s | 0.47 to 0.85 | 0.26 to 0.45 |
| Straight after that, GB/s | 1.35 to 1.91 | 0.34 to 0.60 |
| `cdo timmean`, s: first; again. A local file takes 1.3 to 1.5. | 3.3 to 3.9; 2.0 to 2.2 | 7.3; 4.7 |

Shared mappings of `.nc` files need Linux 6.6. Only a newer kernel was tried.

With 16 MiB of windows, a tester (a model) found scattered reads 30 to 65 times slower than through the page cache, or worse (MNT3). The windows now get an eighth of the node's memory. Beyond that they are as slow.
