# DIR24: a batch that asked late was told that it had appended nothing

**Found by** an independent tester, by reading.

**How it showed.** A batch appended rows and committed. If its node decided some two thousand other transactions before it fetched the answer, its `appended_at` was empty. The rows were there.

**Cause.** A large batch hears of its end from a repeat. Its full answer may have been pushed out by then, and the list of recent batches that stands in for it kept only the version.

**Fix.** That list keeps the whole answer. A batch that has left it too gets `OutcomeUnknown`, as before, and as a plain commit does.

**Cost.** Up to 256 KiB more on each voter, for the places of appends. Beyond that, the oldest batches with appends are forgotten. The list is not saved, so no format has changed.

**Test.** `directory::a_batch_that_asks_late_is_told_where_its_rows_went`.
