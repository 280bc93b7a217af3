# PUB1: joined drifters got each other's measurements

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A join of CF contiguous ragged files sorted the observations by time, and kept `row_size`.

**Cause.** The join knew of no variable whose values are positions or counts along another dimension.

**Fix.** `transfer/_positions.py` finds those by CF's and UGRID's attributes: both kinds of ragged array, gathering, geometries, tie points and meshes. `check_pointers` lets a join go on only if the elements that they refer to keep their places, or for counts, if whole files follow each other along both dimensions.

**Test.** `tests/transfer/test_cf_constructs.py`: `test_rows_of_a_ragged_array_are_not_shuffled`.
