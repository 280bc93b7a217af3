# RCD3: a part's `[-1:]` missed the rows that its batch had appended

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** Three parts that each appended the last value plus one committed `[0, 1, 1, 1]`.

**Cause.** A part's index was resolved, and later checked, against the committed length alone.

**Fix.** A part that depends on the length of an array to which its batch has appended ends in `ValueError`. It is not `Refused`, because running it again in that batch cannot help.
Showing it the staged rows was the other choice, but they have no place until the commit, so they could be neither locked nor written.

**Test.** `transactions/test_serial_order.py::a_part_cannot_count_from_an_end_that_its_batch_has_moved`.

**Cost.** After a batch has appended to an array, its `write` and `update` ranges there need a start and a stop on axis 0.
