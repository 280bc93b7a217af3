# AVT3: an overwrite was refused just after the dataset on that file was deleted

**Found by** an independent tester (a model).

**Cause.** A deleted array's bytes count as live until its map has been taken apart, so the export did not wait for their collection.

**Fix.** A series is live for this question only if an array that exists uses it.

While a node is paused the overwrite is still refused, and must be: its programs may be reading the old version. The message now says so.

**Test.** `archives/test_last_copies.py::avt3_an_export_replaces_the_file_of_a_dataset_that_was_just_deleted`.
