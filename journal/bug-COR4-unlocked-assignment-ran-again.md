# COR4: an assignment that `unlock` had refused ran again

**Found by** an independent tester (a model), in the fix of [LED2](bug-LED2-write-beside-an-append.md). No release had it.

**How it showed.** `unlock` printed "is refused", and the holder's `a[:] = x` committed all the same.

**Cause.** The assignment repeated any first refusal.

**Fix.** It asks whether the array's length has changed since its version, and repeats only then.

**Test.** `operations/test_unlocked_assignment.py`.

**Cost.** One question to the directory after a refusal.
