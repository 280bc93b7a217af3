# OPR1: a backup of a snapshot gave a group back to its former owner

**Found by** an independent tester (a model).

**How it showed.** After a snapshot and `chown -R`, a backup of that snapshot restored the arrays to their new owner and the groups to the old one, who could then delete those arrays.

**Cause.** The backup recorded the present permissions of arrays, and the snapshot's of groups.

**Fix.** It works out both as a restore of the snapshot would, by the same function. That includes the rule of [OPS21](bug-OPS21-deleted-group-went-to-a-former-owner.md) for deleted groups.
That rule missed a group whose owner had no array in it. If all its arrays have changed hands, the operator now keeps it.

**Test.** `security/test_deleted_groups.py::a_backup_of_a_snapshot_has_the_groups_present_owners`, and the one after it.

**Cost.** A user whose deleted group held only others' arrays does not get it back if all of those were given away. Backups that were made earlier keep the owners that they have.
