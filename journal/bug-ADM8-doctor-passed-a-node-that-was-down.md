# ADM8: doctor passed on a machine whose node was down

**Found by** an independent tester (a model).

**How it showed.** Nobody could connect to the node, and `doctor` ended with 0.

**Cause.** It graded the pool's problems alike on every machine, and one node down is only a warning.

**Fix.** It fails if its own node cannot be dialled, or counts as down.

**Tests.** `tests/operations/test_doctor.py`.

**Cost.** None.
