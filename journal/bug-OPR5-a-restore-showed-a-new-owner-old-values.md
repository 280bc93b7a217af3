# OPR5: a restore showed a new owner old values

**Found by** an independent tester (a model).

**How it showed.** A private array was saved, overwritten and given away. The operator's `restore --to trial` made a copy for the new owner, whom the pool refuses that version.

**Cause.** A copy went to the present owner, and only its group's and others' rights were checked against what guards the version.

**Fix.** Under a new name, a copy goes to a new owner only if they are sure to pass every guard. Otherwise the operator keeps it. For a backup, the saved permissions count as one.

**Tests.** `tests/security/test_new_owners.py`.

**Cost.** The operator also keeps a backup's copy of a private array that was given away unchanged, and one that the new owner could read through a Unix group.

**What is left.** Under its old name the array stays its present owner's, or a rollback would take a dataset from them. A backup of a snapshot records that owner for the same reason, and a manifest has only one.
`a_restore_in_place_shows_a_new_owner_nothing_more` is expected to fail.

**Ended** by [rights that follow ids](rights-follow-ids.md). What is said above of its being open is history.
