# DIR22: a part could not read what the batch's version had

**How it showed.** An input was truncated while a batch was open, and a part's `read` of a row that the batch's version had raised `IndexError`. After a delete or a restore it raised `NotFound`.

**Found by** an independent tester of the core.

**Cause.** A request for locks checked every range at the newest version, and a begin without locks checked that every array still existed.

**Fix.** Both pass over a part's `read` ranges. Its begin checks them at the batch's version, and their permissions. Entries of formats 3 to 5 replay as they did.

**Test.** `test_a_part_reads_the_batchs_version_*` in `tests/transactions/test_directory.py`.

**Cost.** A part with a bad `read` range hears of it only once it has had its locks.
