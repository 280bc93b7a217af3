# EXT4: a step of the leader's clock had a delayed write made twice

**Found by** an independent tester (a model).

**How it showed.** The nodes' clocks were stepped by two days. A delayed write that was computed again then overwrote a later commit, with no error.

**Cause.** The directory deleted receipts by the leader's date, and the program took a missing receipt for proof by its own clock.

**Fix.** The directory marks its version every half hour of the log's ticks, which run no faster than real time. A stage expires once its last change is no later than the mark of a day ago, and a program asks for that mark before it trusts a receipt's absence. The imports' receipts age alike. The marks are at most 49 pairs. A delayed write asks two more questions. A pool that is stopped ages nothing. This waits for `saltpan upgrade finalize`. A witness beside each receipt would have needed no format, but a commit for each delayed call, and would not have helped imports.

**Tests.** `receipts.rs` and `catalog.rs` in the directory's tests.
