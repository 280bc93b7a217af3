# SHR3: a dataset that was open on a scheduled snapshot lost its version

**Found** by an independent tester (a model). It raised `Unavailable` once the schedule had deleted that snapshot.

**Cause.** A dataset on a named snapshot held nothing itself.

**Fix.** The backend pins the variables that it opens. Those that are closed to the user, or beyond their share of the node, are left to the snapshot.

**Cost.** One more call at the open. A deleted snapshot's flash is freed once such datasets are dropped.

**Test.** `security/test_every_holder.py::test_a_dataset_keeps_its_version_*`.
