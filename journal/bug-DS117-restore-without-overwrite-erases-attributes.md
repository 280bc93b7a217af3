# DS117: a restore without `--overwrite` erased a dataset's attributes

**Found by** an independent tester of the fix of [DS114](bug-DS114-backup-without-overwrite-takes-a-strays-attributes.md), which caused it.

**How it showed.** A dataset had been written anew under an old name. A backup was restored there with no flags, and the only copy of the new `doi` was gone.

**Cause.** Any restore under the old names gave the old attributes to the variables that stay.

**Fix.** Only one that may overwrite does. Another changes nothing that is there, and warns that the dataset keeps its present attributes.

**Test.** `tests/restores/test_restores.py`: `a_backup_that_replaces_no_array_replaces_attributes_only_if_it_may`.

**Cost.** To get the old attributes back beside a newer variable takes `--overwrite`.
