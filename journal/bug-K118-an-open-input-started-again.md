# K118: a restart reads an open input from its start again

**Found by** an independent tester (a model).

**How it showed.** After `declare_restartable`, Python and C both committed `[10, 11, 12, 10, 11, 12]` for 10 to 15.

**Cause.** Only the check of variables follows a position, and the declaration turns that off.

**Open: a fix was tried and undone.** It committed positions, put C's streams and Python's file objects back, and refused a step that went back in any other file that had been read in order.
That broke right programs which 0.4 restarts: [PRV1](bug-PRV1-records-were-skipped-twice.md) and [PRV2](bug-PRV2-an-unread-input-was-rewound.md) got wrong answers, and [PRV3](bug-PRV3-a-climatology-was-refused.md) was refused for good.
It also missed a file that a step opens and keeps, pandas' chunks, a member of a zip file and `codecs.open` (PRV4, from the same tester as those three).

The refusal alone would turn some of these wrong answers into errors. It went too, because it stops jobs that keep the declaration's promise, while a job that passes a position from step to step breaks it.
Restarts now treat open inputs as 0.4 does. See [following files](following-files.md).

**Tests.** Those marked `K118` in `jobs/test_followed_files.py`, in Python, C and Fortran, are expected to fail.
