# FLT6: Zarr's own shuffle of size 0 came in as garbage

**Found by** an independent tester (a model). The fix of [REP5](bug-REP5-compressed-nczarr-scrambled.md) caused it; 0.4 read such a store rightly.

**How it showed.** A store of format 2 that Zarr wrote with `Shuffle(elementsize=0)` was imported with wrong values and status 0, copied or in place.

**Cause.** To numcodecs that size means no shuffle, and to libnetcdf the size of the type. Every store was read in libnetcdf's way.

**Fix.** The store says who wrote the array. The first row that applies decides.

| Evidence | Read as |
|---|---|
| `.zarray` starts with `zarr_format`, as libnetcdf writes it and Zarr does not | libnetcdf's |
| The array has `_nczarr_` attributes. Zarr rewrites `.zarray` when it sets an attribute. | libnetcdf's |
| The root's `_NCProperties` names NCZarr | Refused, since either may have written the chunks |
| None of these | Zarr's |

Attributes alone would not do: with `mode=zarr` libnetcdf marks only the root.

**Cost.** Up to two more small reads for such an array. One that libnetcdf wrote with `mode=zarr` and Zarr then edited reads as Zarr reads it, if it is imported without its root.

**Tests.** `transfer/test_second_readers.py::test_flt6_*`.
