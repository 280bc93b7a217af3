# MNT1: a snapshot's mounted file changed its date

**Found by** an independent tester (a model), in the fix of FIL2.

**How it showed.** It got a new mtime when a live variable was first written.

**Cause.** The fix of FIL2 dated each new identity anew, and a later write changes what the directory can say of an old version's last change.

**Fix.** The same version keeps its date.

**Test.** `transfer/test_mount.py::test_a_snapshots_file_keeps_its_date`.

**Cost.** None.
