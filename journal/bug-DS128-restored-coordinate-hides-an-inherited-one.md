# DS128: a restored coordinate hid one that a newer variable inherited

**Found by** an independent tester of the operator's tools.

**How it showed.** A snapshot had `ds/g/time`. The dataset was written anew, with `ds/time` and `ds/g/z`. After a restore, the values of 2050 read as those of 2000.

**Cause.** A restored coordinate was compared only with a live array of the same name.

**Fix.** Each label of an array that stays is looked up twice, in outer groups too: as things are, and as they would be. If the second is restored and differs from the first, the restore raises `ValueError`.

**Test.** `test_a_restored_coordinate_does_not_hide_an_inherited_one`, in `tests/restores/test_restored_coordinates.py`.

**Cost.** One more listing for a restore that leaves arrays in a subgroup.
