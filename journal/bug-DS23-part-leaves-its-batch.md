# DS23: A part of a batch left it when joined with another range

**Found by** the independent review of `817c83f`.

**Seen.** `pool.transaction(part, other)` committed at once, and outlived the batch's abort.

**Cause.** Only the ranges and timeouts were taken over.

**Fix.** So is the batch. Two different ones raise `ValueError`.

**Tests.** `test_datasets.py`: `a_part_of_a_batch_stays_one_*`.

**Cost.** None.
