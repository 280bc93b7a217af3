# DS143: a delayed write over written ranges held whole variables in its workers

**Found by** an independent tester of [DS136](bug-DS136-slow-chunk-of-a-failed-write.md)'s fix, which had caused it.

**How it showed.** Three variables of 500 MiB from one input held 1,000 MiB in two workers, where they had held 12 MiB. The values were right.

**Cause.** Each variable's second tasks waited for a key of their own, which the scheduler seems to queue behind all the inputs.

**Fix.** All share one key. The tester wrote this, and a developer checked it.

**Test.** `test_chunks_are_stored_as_they_come_when_variables_share_an_input`, in `tests/datasets/test_late_chunks.py`.

**Cost.** None of its own. Since DS136's fix, a delayed write over written ranges takes about three times as long.
