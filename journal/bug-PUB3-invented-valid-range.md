# PUB3: a join invented a valid range that hid all its values

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Differently packed shorts with a `valid_range` of 150 to 350 K were joined with the range 479 to 516. CDO, which ignores the range of packed values, read the files, and the export as missing.

**Cause.** The range was meant for unpacked values, and the join unpacked it. The report took it for floats, and a first fix that went by its type left the script failing: netCDF4 had stored it as shorts.

**Fix.** Both are refused, with `--attr VAR:valid_range=` as the remedy: whole floats that limit packed integers, and a range that takes in none of some packed values, but all of them once unpacked.

**Test.** `tests/transfer/test_cf_constructs.py`: `test_a_range_in_unpacked_units_is_not_unpacked_again`.

**Cost.** Values are judged 65,536 at a time. Differently packed files with that many flags in a row, which unpack to numbers inside the raw range, are refused too, and need `--lossy`.
