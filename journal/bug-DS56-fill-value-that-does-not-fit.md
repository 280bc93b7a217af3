# DS56: an export masked valid values

**Found by** an independent tester of the operator's tools.

**How it showed.** Shorts with a `_FillValue` of NaN or 1e20 were exported with a fill value of 0, so every zero was missing.

**Cause.** The attribute was cast to the variable's type without a check.

**Fix.** An export leaves out a fill value that no element can equal, with a warning. `--attr` refuses a fraction for an integer variable.

**Tests.** `tests/transfer/test_file_values.py`: `an_export_masks_no_value_*`, `an_import_takes_no_fill_value_*`.

**Cost.** That attribute, which masked nothing, does not survive the round trip.
