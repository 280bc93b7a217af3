# DIR9: a look for a change missed a commit that had returned

**Found by** the independent review of `817c83f`.

**How it showed.** About 1% of calls of `wait_for_change(timeout=0)` said that nothing had changed, while batches wrote another row of the array.

**Cause.** While a batch is being published, its entries replace those that tell where the array was written. The directory answered `Pending`,
which a waiter takes for "not yet", but a look took for "no".

**Fix.** If the array has been written at all since the version in question, the answer is now `Publishing`. A waiter is held as before, and a look asks
again until the batch has been published.

**Cost.** Such a look takes as long as the publishing. If that is over 2 s it times out, and does not say that nothing changed. One more kind of answer.

**Tests.** `test_a_look_for_a_change_finds_a_commit_that_has_returned`; `an_earlier_commit_is_not_denied_while_a_batch_is_published`.
