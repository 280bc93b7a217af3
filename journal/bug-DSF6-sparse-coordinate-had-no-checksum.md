# DSF6: a variable was not restored beside its mostly unwritten coordinate

**Found by** an independent tester (a model). The fix of [TOL16](bug-TOL16-restore-into-an-older-copy.md) caused it.

**How it showed.** A time axis of 4 MiB was 1% written. A backup of one variable succeeded, and could not be restored in place.

**Cause.** A backup took no checksum of a coordinate that was over 1 MiB and under a sixteenth written, so that a vast one could not hold it up.

**Fix.** Beyond that bound, each owner's coordinates share 16 GiB, as their saved arrays do. The smallest come first.

**Test.** `restores/test_sparse_coordinates.py`.

**Cost.** A backup may read up to 16 GiB more of unwritten bytes for each owner.
