# LBL8: of two restored copies, only the later could close their source

**Found by** an independent tester (a model).

**How it showed.** A dataset that had been moved aside was restored twice. Closing the first copy left its values open in the snapshot.

**Cause.** The fix of TOL1 kept one copy for each source.

**Fix.** It keeps the source of each copy. The newest that has a name stands for the source, and the others wait their turn.

**Test.** `security/test_two_restores.py`.
