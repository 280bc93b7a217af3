# A batch's end raised a part's error

**Found by** an independent tester (a model), in a recorded check.

**How it showed.** One part wrote a slice wholly beyond an array's end, and a later one appended to that array. Both returned. The batch's end then raised "this batch has appended to array", and all its parts were dropped. In the other order only the later part failed, so parts that ran at once got either by chance.

**Cause.** [REC27's fix](bug-REC27-a-write-before-its-append.md) put that check at the batch's end, in the leader, because a check at staging would have changed how logs of format 9 replay.

**Fix.** Old logs now replay through a frozen copy of their rules. So the check is made as the append is staged (`check_appends_in_batch`): of two such parts the later one fails, in either order, and the batch goes on.
The leader no longer needs to keep a batch's end and its parts apart, so the fixes of [REC30](bug-REC30-a-batch-ended-beside-its-append.md) and [LDR2](bug-LDR2-parts-starved-a-batchs-end.md) are deleted. Their tests stay.

**Not chosen.** Refusing every part whose slice is beyond the end: NumPy allows it, and ranks with an empty share use it.

**Tests.** `transactions/test_lengths_in_batches.py::a_part_that_appends_rows_which_another_has_missed_fails_alone`, and `engine::the_append_of_a_missed_row_is_refused_alone_whenever_its_batch_ends`. The simulation no longer allows a batch's end that error.
