# RGT7: a dataset on another user's snapshot was denied once its array was replaced

**Found** by an independent tester (a model). It raised `PermissionDenied` after the owner's append.

**Cause.** A replaced array is only for its holders, and the dataset held nothing.

**Fix.** As for SHR3, the backend pins what it opens.

**Cost.** As for SHR3.

**Test.** `security/test_copies_of_replaced_arrays.py::test_a_colleagues_open_dataset_outlasts_an_append`.
