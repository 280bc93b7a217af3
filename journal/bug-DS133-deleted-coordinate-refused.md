# DS133: a subgroup's deleted coordinate could not be restored

**Found by** an independent tester of the fixes to restores. DS128's fix caused it.

**How it showed.** `d` and `d/run` each had a `time`, and `d/run/time` was deleted by mistake. Its restore was refused, because `d/run/z` was "newer". A stranger's `d/time` did the same to an operator's restore.

**Cause.** `z` now inherited the outer `time`, which the restore would hide. Nothing asked whether `z` had had the restored one, or who owned the outer one.

**Fix.** A coordinate that gets its old name back may hide an inherited one from a variable that was saved with it. That is the same array by its id, or one of the same name, shape and contents.
An outer array does not count if the variable's owner does not trust it.

**Tests.** `test_a_deleted_coordinate_of_a_subgroup_can_be_restored` and `test_a_variable_gets_back_only_the_coordinate_that_it_had`, in `tests/restores/test_restored_coordinates.py`.

**Cost.** A restore that would otherwise be refused reads those variables in full, unless their ids match.

## What is left

A backup has no ids, so a variable that was written since looks like a new one of the same name, made for the outer labels. The restore is then still refused, as it is
from a snapshot if the variable was both replaced and changed. Going by the name alone would relabel such a new variable in silence, which is DS128 again. Ids in a backup would change its format.
The test is `test_a_backup_gives_a_coordinate_back_to_a_variable_that_was_written_since`.
