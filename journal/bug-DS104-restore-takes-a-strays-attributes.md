# DS104: a restored dataset took the attributes of a stray variable

**Found by** an independent tester of the Python package. The first fix of [DS99](bug-DS99-restored-variable-reverts-attributes.md) had caused it.

**How it showed.** A dataset was overwritten by mistake with one of other variables, and restored whole. Every restored variable got the mistake's global attributes, with no warning.
The tester also found the opposite, which was older: restoring one variable took back the attributes of a root that has no variables of its own.

**Cause.** Any variable that stayed decided, however much was restored. The warning looked only at groups in which a name was replaced. A variable's copies of other groups than its own were not mended.

**Fix.** That of DS99, for groups with and without variables. A restore in place warns of the arrays that stay in every group that it puts an array into.

**Tests.** `tests/restores/test_restores.py`: `a_restored_dataset_does_not_take_a_stray_variables_attributes` and `a_root_that_never_had_variables_goes_back_only_as_a_whole`.

**Cost.** Restoring a deleted variable now warns of its fellows too.
