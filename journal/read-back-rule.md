# Joining files: one rule, in our own arithmetic

## The problem

A review of `import --along` found seven silent wrong answers. Bounds named by `climatology` kept another file's units. `--append` stored
0.004 as 0, and a valid -999 as missing. The first file's `valid_range` hid later files. netCDF's default fill became the number 9.97e36.
An `int64` lost bits. Depths that were positive up and down were joined. All seven were reproduced first (`tests/transfer/test_read_back.py`).

They had one cause. [joining-files.md](joining-files.md) borrowed the check of `write_dataset`, which answers another question. Someone
who writes an array into a packed variable has asked for rounding, and for the fill value to mean missing. Someone who imports a file has
not. And xarray, which did the decoding, knows nothing of valid ranges, default fills or `climatology`, and makes floats of masked integers.

| Option | Why not |
|---|---|
| A case for each, in xarray's check | That check was itself written to end a list of cases. |
| Decode with netCDF4 | It decodes only variables of an open netCDF file: no Zarr, and no stored array. |
| Keep each file's raw values, and decode by range when reading | A flat view would have no one meaning. |
| **Decode by the conventions ourselves, and demand equality** | Chosen: `python/saltpan/transfer/_coding.py`. Imports no longer need xarray. |

## The rule

An element is valid, missing, unwritten (the default fill) or out of range. Converted values are decoded again, and each must have the
same state and the same number. There is no tolerance, except a microsecond for times that are floats. Comparisons that involve 64-bit
integers use long doubles.

Readers disagree about values outside `valid_range`: netCDF4 masks them and xarray shows them. Making them missing would destroy
data in the many files whose range is simply wrong, so such a value must stay both equal and out of range.

Attributes that CF gives a say in a variable's meaning must be equal, since no arithmetic makes up for them. Every refusal names a flag:
`--recode`, `--lossy`, `--attr`, `--drop` or `--allow-repeats`. Recoding is not automatic, because it rewrites the dataset.

A joined variable gets netCDF's default fill, since NCO and CDO misread `_FillValue=NaN`. Integers are widened first, so that no file can
have used that fill as a value.

## Dask appends

A batch cannot write into rows that it has appended, so the rows were committed first and filled afterwards. A failed task left them for good.

| Option | Why not |
|---|---|
| Take the rows away again after a failure | Readers see them meanwhile, and a killed process takes nothing away. |
| Each chunk is an append in the batch | Rows land in the order in which tasks end, and a chunk need not be whole rows. |
| **Stage the rows in a hidden array, and append them in one transaction** | Chosen. It costs a second copy, by one process. |

With `compute=False` the whole append is now deferred, where Zarr lengthens at once. `template=True` is for those who want the empty rows.

Concurrent appends along another axis failed because each replaces the arrays that the others had opened. Appends to a dataset now take
turns, on a hidden array. We first meant to lock the dataset's own first element, but an empty array has none.

## What netCDF4 hides

It does not tell `char` attributes from `string` ones, and drops NULs, so those are read and written through the C library that it has
loaded. Reading its source showed two more traps. It skips variables of types that it cannot read, with only a warning. And it finds a
variable's dimensions by name, so it misreads one that uses an outer dimension which its own group hides. Both are now refused.

## Attacking it

`tests/transfer/test_import_like_netcdf4.py` joins, appends and exports random files, follows each refusal's advice, and compares with netCDF4 and xarray
reading the sources. It found that an `int64` which equals netCDF's default fill was refused with no flag that helped, and that a round trip
through Zarr turned a float32 `scale_factor` into a double, which changed the decoded values. The store's root now lists the attributes' types.
After that, 600 random cases passed.

We also ran `ncdump` on 140 real files (iris-sample-data, ferret-datasets, and the test data of compliance-checker, Py-ART, SciPy and xarray) before and
after a round trip. That found `_FillValue` moving to the front of the attributes, and Zarr exports that xarray could not open because a
string had a fill value. Two files with no variables are refused. xarray reading a Zarr export itself still unpacks in doubles, as it does
its own stores.

Four of those files still differed. In three, `ncdump` only wraps a long attribute differently. The fourth was a **wrong value**, and not ours: where a
variable has stored less than the length of an unlimited dimension that is not its first, libnetcdf 4.10 packs the stored values together, so
`[[1, 2, _, _], [3, 4, _, _]]` reads as `[[1, 2, 3, 4], [_, _, _, _]]`. The differential test could not see that, since its judge is the same library. Such
variables are now read line by line. Asking HDF5 for the stored extent would be faster, but means opening the file twice behind the library's back.
