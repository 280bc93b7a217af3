# FLT5: the retry of `stage --keep` freed files that a snapshot needed

**Found by** an independent tester (a model). It is a gap in the fix of [K110](bug-K110-snapshots-rest-on-files-that-may-go.md).

**How it showed.** A snapshot was taken during `stage --keep` or `archive`, which so raised `Unavailable`. The retry ended with 0, and the files were deleted under the snapshot.

**Cause.** `releasing` asked who else needed the files only if the name still rested on some. After the first run it did not.

**Fix.** It always asks. The directory knows which series the name's arrays have mapped, for as long as a snapshot or a clone keeps those.

**Still open.** A second import of the same files has series of its own. Once the name's are collected, nothing says which files it rested on, so the retry succeeds. A cure needs a lasting record of those files.

**Cost.** One more listing of the series, twice, for a name with no files. A repeat of a run that had `--leave-others` needs that option again.

**Test.** `archives/test_letting_go.py::test_flt5_*`, whose `import` cases are expected to fail.
