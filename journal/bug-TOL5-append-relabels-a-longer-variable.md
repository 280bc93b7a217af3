# TOL5: an append relabelled a variable that had outlasted a restore

**Found by** an independent tester (a model).

**How it showed.** Its values of days 3 and 4 were read as those of days 10 and 11.

**Cause.** Readers call its longer axis `time_5`, so the append did not see that it has the dimension.

**Fix.** An append is refused while a variable of its groups is longer. One in another subgroup refuses the append that would reach just its length.

**Tests.** `tests/datasets/test_meanings.py`: `an_append_does_not_relabel_a_variable_*`.

**Cost.** A subgroup's own `time` needs an index, or another name, before the dataset grows to its length.
