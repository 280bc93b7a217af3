# What labels a value

## The problem

Writes, joins, exports and restores each had a list of the attributes that matter, made from the cases seen so far. A write knew `units`, `calendar` and `coordinates`.

## The decision

`_cf.py` has the lists of the CF conventions' appendices A, F and K. A write compares every attribute of `MEANING` that both sides have, and treats as a label whatever `NAMING_LABELS` names, in its group or above.

| Question | Chosen | Turned down |
|---|---|---|
| Unknown attributes | Ignored | Comparing them refuses files that differ in a date of creation, and tiles that differ in GDAL's `GeoTransform`. |
| An attribute that only one side has | No conflict | Arithmetic in xarray may drop attributes, so most results would be refused. |
| A formula term that is a field too, such as surface pressure | A label in an append, or if a given variable names it | As a label always, it could not be overwritten together with other surface fields. |
| Relabelling through `write_dataset` | Allowed by what xarray cannot have taken along | Refusing all of it breaks programs that correct a coordinate as they would in Zarr. |
| Labels that are not written yet | The write fills them in, while they label nothing | Comparing them would refuse `dask.compute(first, append)` whenever the bounds are Dask arrays. |
| A value beyond the stored valid range | Raises | Widening the range would make old invalid values valid. |
| The value of a grid mapping variable | Not compared | It is a placeholder. |

## What is left

`_use_of`, which decides whether a region keeps, fills or replaces a coordinate, is still a list of cases. Restores share the lists of attributes, but look labels up with code of their own. They let bounds or a formula term be restored alone, since that is how one is repaired.
