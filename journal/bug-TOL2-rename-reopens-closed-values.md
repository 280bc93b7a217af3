# TOL2: a colleague's rename reopened a closed array's snapshots

**Found by** an independent tester (a model).

**How it showed.** After a rewriting append and `chmod 600`, a public array of the same owner was renamed over it.

**Cause.** Only the newest form had the `chmod`.

**Fix.** That of DAT5: replacing a closed array closes all its old versions.

**Test.** `security/test_rename_over_a_closed_array.py`.
