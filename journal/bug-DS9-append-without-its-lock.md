# DS9: an append that had lost its lock committed

**Found by** the independent review of `817c83f`.

**How it showed.** Its node froze, another import appended the same times, and the first then did too.

**Cause.** The lock was a transaction of its own, which the commit did not depend on.

**Fix.** The [revision](one-commit.md) holds only if the arrays have not been resized since they were checked.

**Tests.** In `tests/datasets/test_datasets.py`, `appends_take_turns_although_a_node_was_frozen`.

**Cost.** See [one commit](one-commit.md#what-it-cost).
