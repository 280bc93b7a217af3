# KN3: bounds that no attribute names stayed at each file's origin

**Found by** the authors of the join.

**How it showed.** Files counted time from different dates, and `time` had no `bounds` attribute. Time 380.5 got the bounds 0 and 31.

**Cause.** By CF such a variable is a duration, so it was [left on purpose](model-output.md).

**Fix.** Nothing is guessed. If times must be converted, and a variable along them has pairs in units of time, or is called like bounds and has no units, the join is refused. `--attr time:bounds=NAME` converts it, and `--lossy NAME` keeps its numbers.

**Test.** `tests/transfer/test_cf_constructs.py`: `test_bounds_that_no_attribute_names_are_not_left_at_their_files_origin`.
