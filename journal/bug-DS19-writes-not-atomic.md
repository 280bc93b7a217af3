# DS19: dataset writes were not atomic, or crossed

**Found by** the independent review of `817c83f`.

**How it showed.** A rewrite that failed had overwritten other variables. Writers lost each other's attributes. A variable that was added during an append had another length.

**Cause.** A write was several commits, and none depended on what it had read.

**Fix.** One commit, whose [revision](one-commit.md) depends on the attributes that it merged, the lengths that it compared, and no variable having appeared.

**Tests.** In `tests/datasets/test_datasets.py`, `a_rewriting_append_that_fails_changes_no_stored_variable`, `writers_that_add_variables_at_once_keep_each_others_attributes` and `a_variable_that_is_added_during_an_append_has_the_datasets_length`.

**Cost.** See [one commit](one-commit.md#what-it-cost).
