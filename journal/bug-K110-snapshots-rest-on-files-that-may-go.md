# K110: `stage --keep` and `archive` said nothing of snapshots and clones that needed the files

**Found** by an independent tester (a model). Once the files were deleted, both gave `RangeLost`.

**Cause.** Both commands counted only the present arrays under the name.

**Fix.** They ask the node what else rests on the same files, before they start and at their end, and fail unless `--leave-others` is given. See [last-copies](last-copies.md). A directory of 0.4 does not know the question, and names nothing.

**Cost.** Keeping one variable of a file whose others are in place, or a dataset with snapshots, needs the option. The question reads the tables of all arrays in place.

**Test.** `archives/test_letting_go.py::test_k110_*`.
