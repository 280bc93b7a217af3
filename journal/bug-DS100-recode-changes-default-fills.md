# DS100: a recode changed stored numbers that equal netCDF's default fill

**Found by** an independent tester of the operator's tools.

**How it showed.** A program had stored 65535 in a `uint16`. After `import --append --recode` it read -2147483647, with no warning.

**Cause.** Whatever had not come from Zarr was read by netCDF's rule, in which that number means unwritten.

**Fix.** A stored variable that no file gave is rewritten number for number.

**Test.** `tests/transfer/test_file_values.py`: `a_recode_keeps_a_number_that_netcdf_would_take_for_unwritten`.

**Cost.** Unwritten elements of netCDF files that were appended to such a variable keep their number too, which is how xarray shows them.
