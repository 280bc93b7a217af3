# IMP4: days with one dummy time became one step

**Found by** an independent tester (a model), who read the fix of FIL5.

**How it showed.** Tiles had their day in their names, and `--overlap` for their edges. An append overwrote the stored day. That fix caused it.

**Cause.** Equal times overruled the names, and the flag that was meant for the edges let that pass.

**Fix.** Where files are joined along several dimensions, names and times that disagree are refused, whatever `--overlap` says.

**Test.** `tests/transfer/test_dummy_times.py`.
