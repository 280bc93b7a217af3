# REC27: a part's write to rows that its batch had appended was dropped

**Found by** an independent tester (a model).

**How it showed.** One part appended a step, and others wrote their tiles of it. Their views had no rows, every end call returned, and the step was committed as fill values.

**Cause.** A `write` range with no pieces was taken for a bare lock, which depends on no length. One that the length has made empty has no pieces either.

**Fix.** A `write` range with no rows reports the length that it saw, so the part raises `ValueError` (`seen_lengths`).

**Test.** `transactions/test_lengths_in_batches.py::tiles_of_an_appended_step_are_stored_or_refused`.

**Cost.** A transaction that writes something else beside such a range is now refused by an append to that array.

**What is left.** A part that ends before the append is staged has an empty range by right, as a slice beyond the end has in NumPy, and raises nothing.
