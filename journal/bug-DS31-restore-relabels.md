# DS31: a restore gave a newer variable the old coordinates

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Take a snapshot of a dataset, replace the dataset by one with another variable at other depths, and restore. The newer variable stayed, as it should, but
xarray then gave it the old depths. A warning said that it "may no longer fit", whether it did or not.

**Cause.** A restore replaces arrays by name, and did not ask what the others need of them.

**Fix.** Before it publishes, a restore looks at the arrays that stay in and under each of its groups. If one has a coordinate of the same shape whose type, units or values would change, it raises `ValueError` and changes nothing.
A coordinate that is lost or cannot be read stops nothing, since a restore is the remedy for that. A coordinate that a group inherits counts too. A variable that is added after the check has the restore refused.

**Tests.** `tests/restores/test_restored_coordinates.py`.

**Cost.** One more listing, and a read of those coordinates that newer variables use. Such a variable must be moved or deleted first, or the restore must go to a new name.
