# DS25: A template of an imported variable read as values

**Seen.** Rows that `template=True` had appended read as 0 or as `add_offset`, if the file had no `_FillValue`.

**Cause.** The import gave the array no fill value.

**Fix.** Imports and `write_dataset` share `missing_element`: the `missing_value`, or else NaN for floats. Integers that have no
mark for a missing value cannot have one, and read as 0, as in Zarr.

**Tests.** `test_files.py`: `a_template_of_an_imported_variable_*`.

**Cost.** Arrays that were imported earlier keep their fill value of 0.
