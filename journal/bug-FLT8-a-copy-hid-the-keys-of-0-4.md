# FLT8: a copy of one variable hid the keys of 0.4

**Found by** an independent tester (a model).

**How it showed.** After an upgrade, a variable that was not its dataset's first was restored or copied. The loader then stored every step again.

**Cause.** The scope of 0.4's keys was tried only if no variable had a note, and the copy had got one.

**Fix.** It is tried whenever the first variable has none.

**Tests.** `tests/operations/test_format_10.py`, which removes the notes as if 0.4 had written the keys.
