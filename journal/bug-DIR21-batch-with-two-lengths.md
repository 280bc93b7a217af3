# DIR21: a batch committed although its parts had seen two lengths

**How it showed.** One part updated `[-4:-2]` of 12 rows. Another client cut the array to 10, and a second part updated `[-4:-2]` too. The batch committed, with a result that no serial order gives.

**Found by** an independent tester of the core.

**Cause.** A batch kept only the least length that its parts depended on, as if arrays never shrank.

**Fix.** It notes that they differed, and is then refused. Entries of formats 3 to 5 replay as they did.

**Tests.** `a_batch_is_refused_if_any_part_saw_another_length` in `directory/tests/directory/lengths.rs`, and `test_a_batch_is_refused_if_an_earlier_part_*` in `tests/transactions/test_directory.py`.

**Cost.** None.
