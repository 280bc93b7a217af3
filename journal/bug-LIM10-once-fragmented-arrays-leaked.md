# Every array that was once fragmented kept memory on each voter

**Found by** an independent tester (a model), as LIM10.

**How it showed.** Arrays of 1 MiB were filled by 1,040 small commits, and then overwritten whole. Each cost every voter 0.4 MiB for good, and 50 of them got a leader of 64 MiB killed.

**Cause.** A map's `ChangeLog` may have twice as many spans as the map has entries. It never gave its capacity back. The tester's guess was only that, and the test against the allocator showed a second cause: the log was trimmed by the count of entries *before* each change, so one overwrite of everything left all of it, in the snapshot too.

**Fix.** `Arrays::update` trims the log after every change, and decoding does so for what 0.4 stored. All the directory's queues that shrink give capacity back through one `trim_capacity`. The log only shapes answers, so there is no gate.

**Cost.** None.

**Tests.** `directory::memory::arrays_that_were_once_fragmented_keep_nothing_of_it`, and `after_any_growing_and_shrinking_it_holds_what_it_counts` for the next one.
