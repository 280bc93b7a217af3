# K118: a restart read an open input from its start again

**Found by** an independent tester (a model).

**How it showed.** After `declare_restartable`, Python and C both committed `[10, 11, 12, 10, 11, 12]` for 10 to 15.

**Cause.** Only the check of variables followed a position, and the declaration turns that off.

**Fix.** Positions are committed. A restart puts C's streams and Python's file objects back, and refuses a step that goes back in any other file that was read in order. That needs two saves to tell, which stays open. See [following files](following-files.md).

**Cost.** One `tell` for each open input at a save. Python searches its objects once for each set of open inputs.

**Tests.** `jobs/test_followed_files.py`, in Python, C and Fortran.
