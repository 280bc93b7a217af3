# USR3: a purge missed what a moved array had replaced

**Found by** an independent tester (a model).

**How it showed.** After an append along a second axis and a move, `purge` exited with 0, and another user's snapshot still gave the old values.

**Cause.** Predecessors were found only by the name that they had last.

**Fix.** A purge takes every form in [the succession](successions.md) of each array that it finds.

**Tests.** `tests/security/test_replaced_arrays.py`: `a_purge_reaches_what_an_array_replaced_under_another_name`.

**Cost.** Format 9.
