# DS2: a replaced array went on confirming writes

**Found by** the independent review of `817c83f`.

**How it showed.** 6 to 9% of the writes beside a rewriting append were confirmed and lost. Also called P3.

**Cause.** The old array was only moved under `.staging/`, and unlocked before it was deleted.

**Fix.** The [revision](one-commit.md) that publishes the new arrays deletes the old ones, and is refused if a rewritten one was written since it was copied.

**Tests.** In `tests/datasets/test_datasets.py`, `no_confirmed_write_is_lost_beside_a_rewriting_append` and `a_write_that_begins_after_a_replacement_is_kept_or_turned_down`; in `test_dataset_outcomes.py`, `a_write_that_waited_for_an_append_is_kept_or_turned_down`.

**Cost.** See [one commit](one-commit.md#what-it-cost).
