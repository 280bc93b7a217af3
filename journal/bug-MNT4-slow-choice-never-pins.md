# MNT4: a snapshot failed beside a thread that kept the GIL

**Found by** an independent tester (a model).

**How it showed.** `pool.snapshot()` raised `Unavailable` beside a writer.

**Cause.** Each attempt called Python to choose the arrays, which outlasted the hold on their version.

**Fix.** A snapshot of all arrays calls no Python. Any other reuses its last choice while no name, attribute or permission has changed.

**Tests.** `tests/groups/test_slow_pins.py`.

**Cost.** None.
