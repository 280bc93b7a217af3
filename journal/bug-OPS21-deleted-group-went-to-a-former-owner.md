# OPS21: a deleted group was restored to its former owner

**Found by** a developer (a model), from a lead.

**How it showed.** After a snapshot, `chown -R` and `rm -r`, an operator's restore gave the arrays to their new owner and the groups to the old one, who could then delete or replace those arrays.

**Cause.** The directory keeps the last permissions of a deleted array while a snapshot has it, and nothing of a deleted group.

**Fix.** A deleted group whose owner has given up all their arrays in it goes to the owner of those. If they have several owners, or it is a folder, or was not saved whole, the operator keeps it. An empty subgroup follows its parent.

**Test.** `tests/security/test_deleted_groups.py`.

**Cost.** A user who kept a group, but lost every array in it by `chown`, does not get it back after a deletion. The group's mode is still the saved one, and guards no values.
