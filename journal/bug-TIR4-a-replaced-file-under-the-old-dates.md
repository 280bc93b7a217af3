# TIR4: an append in place stored a replaced file's values under the old file's dates

**Found** by an independent tester (a model). The file was replaced while the append ran, which ended with 0.

**Cause.** The append's own transaction opened and fingerprinted the files anew, after the last check.

**Fix.** Each task carries the fingerprints of the survey, and every later open compares with those.

**Cost.** 64 bytes for each file in a task.

**Test.** `transfer/test_second_readers.py::test_tir4_*`.
