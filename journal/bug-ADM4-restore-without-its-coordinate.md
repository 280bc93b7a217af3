# ADM4: a dataset that was saved without its coordinate got other labels

**Found by** an independent tester (a model).

**How it showed.** `lat` was scratch or purged, and then reversed. The restore only warned.

**Cause.** A coordinate that a whole group's save lacked was taken for a newer one.

**Fix.** It counts as not saved if the save lists it as left out or purged, or if it is scratch. It must then be unchanged. One that a save lacks with no such trace, such as a scratch array that a protected one has replaced, is still taken for newer. Refusing all newer ones would let one added coordinate stop the restore of a pool.

**Tests.** `tests/restores/test_restored_coordinates.py`: `a_coordinate_that_was_left_out_*`.

**Cost.** If the coordinate was written again, restore with `--to`.
