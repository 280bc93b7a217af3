# RST5: a record after a skipped loop overwrote the steps' (partly open)

**Found by** an independent tester (a model), in the [fix of PRG4](bug-PRG4-overwritten-outputs.md).

**How it showed.** A Fortran log had `done` for `1 2 3 done`, with exit 0.

**Cause.** The skipped steps had not moved the unit on. Its cut was dated after their loop, so it counted as harmless.

**Fix.** Such a cut counts from the unit's opening, so the next loop refuses it.

**Test.** `jobs/test_outputs.py`: "overwritten between two loops".

**What is left.** Nothing judges a write after the last loop. That was not tried, and has a marked test. So have two finds of the same tester that were not tried:
a first run cannot tell such a unit from one that appends, and does not warn (RST6); and a child in a session of its own does not find its rank (RST9).
