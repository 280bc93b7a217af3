# DS43: a batch read an array as it was while it was still being filled

**Found by** an independent tester, with the record checker.

**How it showed.** The record checker, with seed 8402, saw parts of two batches read fill values. A batch could commit what it computed from them. No fault is needed: the batch began during a restore or
a `write_dataset`, and a part then opened the new array by its name.

**Cause.** Parts read the version at which their batch began. The new array existed then, under a hidden name, and was empty or half filled.

**Fix.** An array notes the version at which it leaves its hidden name. For a batch that began before, it is `NotFound`, like any array that was created later.

**Cost.** One more field of an array in the directory's snapshot.

**Tests.** `tests/transactions/test_staged_versions.py`.
