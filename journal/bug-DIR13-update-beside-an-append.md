# DIR13: an update in place and an append had no serial order

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** `with a.update() as y: y += 1` is open on `[0]`. An append of 100 returns. A reader sees `[0, 100]`. The update commits, and leaves `[1, 100]`.

**Cause.** The fix of [DIR8](bug-DIR8-update-and-append.md) let this update commit, as if it came before the append. But the reader comes after the append and before the update.

**Only a refusal can mend it.** An append waits for nobody, so it returns. The reader waits for nobody, must see the append, and must not see the open update. That puts the append
before the update, whose index then means a row that it has not written. Refusing only when someone has read would make readers write to the log, and let any of them end a writer.

**Fix.** A transaction or batch that changes anything is refused if a length that one of its `update` indexes depends on has changed. The error says to run it again, or to give the range
a stop. Entries that format 4 logged are replayed by the old rule.

**Tests.** In `tests/transactions/test_directory.py`, `a_reader_agrees_with_the_order_*` and `an_update_that_is_open_at_the_end_*`. `an_update_in_place_commits_beside_an_append` has the remedy. `lengths.rs` replays format 4.

**Cost.** Availability: `a.update()` or `a.update(np.s_[:, 3])` is refused, with no fault, whenever an append to `a` commits while it is open, so beside a steady appender it may never commit. `np.s_[:len(a)]` never is. `write` ranges are not affected.
