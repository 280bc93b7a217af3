# DS5: a rewriting append deleted another dataset

**Found by** the independent review of `817c83f`.

**How it showed.** A dataset that was moved to the name during a long append was deleted.

**Cause.** Arrays were replaced by name.

**Fix.** The [revision](one-commit.md) names them by id.

**Tests.** In `tests/datasets/test_datasets.py`, `a_rewriting_append_never_deletes_another_dataset_that_took_the_name`.

**Cost.** See [one commit](one-commit.md#what-it-cost).
