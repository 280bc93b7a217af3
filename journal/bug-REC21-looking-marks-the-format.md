# REC21: `rebuild-directory` without `--yes` closed an old pool to its own release

**Found by** an independent tester, as a suspicion that a developer then reproduced.

**How it showed.** On a pool of format 3, 4 or 5 it said "nothing was changed", but had marked every node's directory with the newest format. It also marked an empty directory.

**Cause.** It claimed each directory as a starting node does.

**Fix.** It locks and checks the directory, and only reads it.

**Test.** `tests/operations/test_old_formats.py`: `a_rebuild_that_only_looks_leaves_a_pool_to_its_release`.

**Cost.** None.
