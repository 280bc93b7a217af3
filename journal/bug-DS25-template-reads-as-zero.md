# DS25: A template of an imported variable read as values

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**Seen.** Rows that `template=True` had appended read as 0 or as `add_offset`, if the file had no `_FillValue`.

**Cause.** The import gave the array no fill value.

**Fix.** Imports and `write_dataset` share `missing_element`: the `missing_value`, or else NaN for floats. Integers that have no
mark for a missing value cannot have one, and read as 0, as in Zarr.

**Tests.** `test_files.py`: `a_template_of_an_imported_variable_*`.

**Cost.** Arrays that were imported earlier keep their fill value of 0.

**Integers without a mark.** Their 0 is the array's fill value, which is what a template promises. Any mark that the pool chose could be a real value, and would make xarray
read the variable as floats. `test_repeats.py::a_template_of_integers_reads_as_it_does_in_zarr` compares the two, with and without a `_FillValue`.
