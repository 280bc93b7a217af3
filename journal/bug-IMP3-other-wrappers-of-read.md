# IMP3: connecting took `read` away from another preloaded library

**Found by** an independent tester (a model), who read the fix of CNX4.

**How it showed.** A program under an I/O layer read other bytes than it had written. That fix caused it.

**Cause.** `wrap_late` rebinds every reference.

**Fix.** Only calls that would go straight to the C library are led to the wrapper. A layer that has already looked `read` up still passes it by, so there a short read of a view remains possible without `saltpan exec`.

**Test.** `tests/views/test_other_wrappers.py`.
