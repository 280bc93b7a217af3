# DS75: a Dask write raised `NotFound` for its own batch

**Found by** an independent tester, with the record checker (seed 9825).

**How it showed.** After its node was cut off, `write_dataset` said that there was no open batch. The caller had named none, and would not try again.

**Cause.** The batch had ended with its node's lease, and the error of a part's begin came out as it was.

**Fix.** That error becomes `Refused`, as nothing was changed.

**Test.** `tests/datasets/test_given_values.py`: `a_write_whose_own_batch_has_ended_is_refused`. The record checker objects to it too.

**Cost.** None.
