# TRY9: a restored dataset's keyed steps were all doubled after a cut

**Found by** an independent tester (a model).

**How it showed.** A dataset was restored in place and its last step cut off. The loader then stored every step again, where it should have raised `ValueError`.

**Cause.** The group's table still had the first receipt of the same use. That is older than the restored arrays, so it counted as a later use that was gone.

**Fix.** A doubt about an inherited receipt is never cleared. The model test missed this, since it deleted the group before each restore.

**Tests.** `tests/transactions/test_key_histories.py`.
