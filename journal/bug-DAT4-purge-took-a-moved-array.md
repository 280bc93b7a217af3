# DAT4: a purge took another array out of a snapshot

**Found by** an independent tester (a model).

**How it showed.** `draft/level` was rewritten and moved to `final`. A purge of a new `draft/level` removed `final/level` from a colleague's snapshot.

**Cause.** The fix of USR3 took every succession that had lost a form under the name.

**Fix.** A succession that still has a name is purged only by that name, or by one that it has in a snapshot, like an array that was never rewritten.

**Tests.** `tests/security/test_replaced_arrays.py`: `a_purge_spares_an_array_that_has_another_name`.

**Cost.** None.
