# K125: a part of an aborted batch was said to be committed

**Found by** an independent tester (a model).

**How it showed.** `pool.outcome(part.id)` said "committed" after the batch had been aborted, and nothing was saved.

**Cause.** A part was decided when it was staged, and nothing tied it to its batch afterwards.

**Fix.** A batch keeps its parts' numbers as bitmaps, about two bytes each, and its refusal marks them as refused. This waits for `saltpan upgrade finalize`.

While the batch is open a staged part still says "committed". A third word, such as "staged", would make the guide's exactly-once loop repeat the part inside its batch, and so double an update in silence. An error would abort batches that work today. Putting the batch into the part's id needs no format, but changes the ids that `saltpan locks` and `doubts` print.

**A fault of the fix.** A node whose end call got no answer asks for the outcome, and pins what has landed for the open views. It took "refused" to mean that nothing was staged in the batch, so the view of a staged part lost its bytes once the batch was aborted. It now looks in the batch's staging arrays for a refused part too, which costs two calls to the leader. The engine's `unanswered::a_view_outlasts_a_part_whose_outcome_was_unknown` showed it.

**Tests.** `test_a_part_shares_the_outcome_of_its_batch` in `tests/faults/test_parts_in_doubt.py`, and `receipts.rs` in the directory's tests.
