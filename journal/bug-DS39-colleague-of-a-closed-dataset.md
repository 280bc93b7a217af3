# DS39: a colleague's variable left the dataset when that was made read-only

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** After `chmod 444`, the owner got the dataset without the colleague's variable, and other readers got `PermissionDenied`.

**Cause.** The owner [trusted](bug-SEC6-strangers-arrays.md) the colleague only for as long as the colleague could write.

**Fix.** A colleague who adds variables first notes that under `joins` in the other owners' shared arrays. Only a user who may write them can, so a stranger cannot.

**Tests.** In `tests/security/test_strangers.py`, `a_shared_dataset_that_is_made_read_only_*` and `a_colleagues_variables_stay_*`.

**Cost.** One change of attributes for each shared array, the first time. It stays if the write then fails, and it refuses an owner's rewriting append that it crosses. `chmod` no longer
makes such a colleague a stranger; writing the dataset anew does. Variables that were added before this have no note until their owner adds another.

[DS45](bug-DS45-colleagues-plain-array.md) does the same for `create`.
