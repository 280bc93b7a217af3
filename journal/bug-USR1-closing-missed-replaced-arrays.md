# USR1: closing an array left what it had replaced open

**Found by** an independent tester (a model).

**How it showed.** After an append along a second axis, or a restore, `chmod -R 700` left the same values readable through a snapshot.

**Cause.** The snapshot names the old id, whose record kept the mode that it had when it was replaced.

**Fix.** The directory records which arrays have replaced each other, and a reader of an old one must also pass the newest one's permissions. See [the decision](successions.md).

**Tests.** `tests/security/test_replaced_arrays.py`: `closing_an_array_closes_the_snapshots_of_what_it_replaced`. Also `tests/security/test_rights_histories.py`, and `tests/operations/test_format_8.py` for arrays that were replaced before the upgrade.

**Cost.** Format 9. One more lookup by name for each array that is freed.
