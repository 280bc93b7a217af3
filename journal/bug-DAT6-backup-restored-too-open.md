# DAT6: a copy from a backup was more open than its source

**Found by** an independent tester (a model).

**How it showed.** An operator's restore was public after `mode="w"` and a purge, or after an append, a move and `chmod 600`. After a `chown` it went to the former owner.

**Cause.** For a backup, the directory said nothing of a replaced array, and only a namesake's mode was used. The saved owner always stayed.

**Fix.** A replaced array counts while any snapshot has it. A namesake's purge counts too. The copy goes to the present owner, unless an operator restores a user's backup.

**Tests.** `tests/security/test_replaced_arrays.py`: `a_restored_backup_is_as_closed_as_its_source`.

**Cost.** A restore into the same pool does not undo a `chown`. Of an array that was replaced and moved, and is in no snapshot, the pool knows nothing, so its copy has the saved mode.
