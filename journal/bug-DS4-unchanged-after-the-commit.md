# DS4: an append said that nothing had changed, after its rows were committed

**Found by** the independent review of `817c83f`.

**How it showed.** The advised retry appended the rows twice. Also called P2.

**Cause.** Rows, new variables and each variable's attributes were separate commits.

**Fix.** The rows' commit carries the rest as a [revision](one-commit.md). Nothing after it raises, in the command either.

**Tests.** `an_append_that_raises_unavailable_has_changed_nothing` in `tests/datasets/test_datasets.py` and `test_dataset_outcomes.py`; `an_append_that_is_denied_has_appended_nothing`; `test_one_commit.py`.

**Cost.** See [one commit](one-commit.md#what-it-cost).
