# USR5: a subgroup of a closed dataset was open

**Found by** an independent tester (a model).

**How it showed.** A variable written to `a/fc` got mode 644, though `a/temp` had 600.

**Cause.** Only the arrays under the given name were consulted.

**Fix.** The rest of the dataset now closes a new variable too. It never opens one, or changes its owner. By path, the dataset is the outermost group above that has arrays of its own; otherwise one private run would close every later one beside it. Only the caller's arrays and that group's owner's count, or a colleague's private file would close everyone's work.

**Tests.** `tests/groups/test_groups.py`: `a_subgroup_of_a_closed_dataset_*`, `a_closed_dataset_closes_none_*`.

**Cost.** A dataset in a group that also holds loose arrays is private if another of the owner's arrays there is. Each new dataset lists the names under its outermost group.
