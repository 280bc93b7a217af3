# TOL8: after a restore had undone a rename, a purge took another array too

**Found by** an independent tester (a model).

**How it showed.** A purge of `u` removed `v` from a colleague's snapshot.

**Cause.** Each copy was joined to the last holder of its name, and a purge took every deleted array of that name.

**Fix.** A copy is the array that it was copied from. A purge by name leaves one that lives on elsewhere. See [which array a copy is](restored-identity.md).

**Test.** `security/test_restore_after_renames.py`.
