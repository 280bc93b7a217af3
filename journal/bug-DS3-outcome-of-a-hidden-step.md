# DS3: `outcome` said "committed" of a write that was never made

**Found by** the independent review of `817c83f`.

**How it showed.** The node died during a write, an import or a restore, and the id in `OutcomeUnknown` was committed. Also called P1.

**Cause.** The id was that of a hidden step, such as making the lockfile.

**Fix.** Until the [revision](one-commit.md) is sent, `OutcomeUnknown` becomes `Unavailable`. So does `NotFound` for the write's own hidden arrays.

**Tests.** In `tests/datasets/test_datasets.py`, `the_outcome_of_a_dataset_write_is_that_of_the_whole_write`; in `test_dataset_outcomes.py`, `outcome_says_committed_only_if_the_call_did_its_work`; `test_one_commit.py`.

**Cost.** None.
