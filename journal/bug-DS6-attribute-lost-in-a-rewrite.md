# DS6: an attribute that was saved during a rewriting append was lost

**Found by** the independent review of `817c83f`.

**How it showed.** A confirmed `scale_factor` was gone afterwards.

**Cause.** The longer copy had the attributes that were read at the start.

**Fix.** The [revision](one-commit.md) holds only if the attributes and permissions are still those.

**Tests.** In `tests/datasets/test_datasets.py`, `an_attribute_that_is_saved_during_a_rewriting_append_stays`.

**Cost.** See [one commit](one-commit.md#what-it-cost).
