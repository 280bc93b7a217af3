# K109: a purge after a vast restore took another array out of snapshots

**Found by** the developers (models), who had recorded it as a remainder of TOL8. It had no test.

**How it shows.** `v` is renamed to `u` by mistake, and a restore of over 4,000 arrays puts both back. `purge u` then also takes `v` out of a colleague's snapshot.

**Cause.** A purge takes what was deleted under its name. A restore deletes such a stray under a hidden name, but did not look for strays inside the groups that it swaps whole.

**Fix.** It sets those aside too.

**Cost.** One move for each stray, which counts towards the size of the restore's commit.

**Test.** `security/test_restore_after_renames.py`, with `swaps_groups`.
