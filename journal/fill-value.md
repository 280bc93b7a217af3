# Unwritten bytes and written zeros

In 0.1 a gap in an array's map meant zeros, and written zeros were stored as gaps. So the unwritten half of a sea surface
temperature read as 0 °C, not as missing, and a half-done load gave a mean of 14 °C for 27. An array now has a fill value, which a
gap reads as. That leaves written zeros without a form. They matter, because the view of a write-only range starts as zeros.

| Option | Why not |
|---|---|
| Apply the fill in Python | C, Fortran and views would disagree with xarray, and Python cannot tell a gap from zeros. |
| Store zeros as data, or store everything XOR the fill | `with a.write() as y: y[0] = 1` would have to write the whole range before its end call could return, and that call has 10 s. |
| A second map, of where zeros were written | It needs versions, collection, paging and accounting of its own. |
| **Map zeros to a virtual extent** | Chosen. |

These were reasoned about, not measured. `ExtentId::ZEROS` stands for 2 GiB of zeros, and has no record and no shards. To the
directory its pieces are like any others, so snapshots, collection and the bound on the directory's memory needed no change.
Compaction writes small runs of it out as data, so that they do not pile up. Arrays whose fill is zero never use it.

The price is an entry of the map for each 2 GiB of zeros, so one range may leave at most 128 TiB of them, and they count against
the owner's quota. A block's cache key includes the fill, or two empty arrays would share one block.

A mistake found on the way: the attribute `_FillValue = 1e20` is a double, equals no `float32`, and so masked nothing. It is now
given the array's type when a dataset is opened, as the netCDF library does.
