# Strided writes that ended together killed the node

**Found by** an independent tester (a model), as LIM7.

**How it showed.** 128 threads each assigned 65,536 runs with a step. Their end calls took 2.7 MB each, and the node of 256 MiB was killed within a second.

**Cause.** Each end call listed all its pieces, and only then queued for its turn with the directory. A transaction is charged for runs of its *packed* range, of which such a write has one.

**Fix.** An end call with over 256 pieces takes room for them first, and gives it back while it waits for the directory to shrink (`room_for_records`). One user has a sixteenth of the node's memory, and all an eighth.

**Cost.** Such end calls take turns, within their ten seconds.

**Tests.** `limits/test_memory_slopes.py::test_strided_writes_that_end_together_take_turns`.
