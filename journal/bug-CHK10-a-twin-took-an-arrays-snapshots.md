# CHK10: a restored twin takes over an array's snapshots

**Found by** a developer (a model), with [the record's model of restores](two-alarms-of-the-record.md).

**How it showed.** `level` was moved to `trial` and written, and `level` was restored beside it. A snapshot saved both. The owner deleted `level`, restored that snapshot, and closed `trial` with `chmod 600`.
Another user still read `trial` from the snapshot, in 15 of 30 tries. If `level` was not deleted, they never did.

**Cause,** from reading. The new copy of the deleted twin joins the twin's succession, and `Successions::join` has it inherit the twin's original, which is `trial`.
So `trial` has two copies that were published in one commit, and `restored_forms` breaks the tie by their random ids. If the twin's copy wins, it guards the earlier forms of `trial`.
`purge` follows the same links, but was not tried.

**Why it is open.** The copy that takes the freed array's name should win the tie. That is decided as a logged command is applied, so changing it needs the next `Rules`: voters would otherwise differ on an old log. No fix was tried.

**Test.** `security/test_restore_beside_a_twin.py`, which is expected to fail.

**Ended** by [rights that follow ids](rights-follow-ids.md). What is said above of its being open is history.
