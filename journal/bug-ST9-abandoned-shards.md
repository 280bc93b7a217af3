# ST9: shards that a re-cut left stayed on flash until their job ended

**Found by** the independent review of `817c83f`.

**How it showed.** With one full node of eight, a transaction that needed a tenth of the flash filled all of it. Repair at 78% full filled even new, empty nodes with its own attempts.

**Cause.** Cutting an extent anew forgot its holders, and told them nothing. A repair without room kept every attempt while it waited for 6 s, and so took the room that the other tasks waited for.

**Fix.** A job discards the shards that it has placed when it cuts anew, when it gives up, and when a top-up has replaced them. A repair that finds no room gives up at once, and is handed out again.

Three rules keep this from deleting a shard that counts. Only the job's own shards go, and only while no record can name them: a task's before it publishes, and a transaction's before its end call or
before the extent is first placed. And a discard is answered. One that is not may still arrive, so that shard is never put on that holder again.

The third was missing at first. If an extent loses a third holder while it is being repaired, the directory takes the repair's unpublished shards back as last copies. A repair that then gave up deleted them,
and bytes that had been readable were lost for good. So a repair asks the directory before each discard, and keeps what is listed or wanted, or gets no answer.

**Tests.** `test_storage.py::a_transaction_frees_what_it_overwrites_when_one_holder_is_full` and `test_storage.py::repair_ends_soon_after_two_lost_nodes_are_replaced`. The second could pass without the fix: it sees only
whether repair ends in time, which depends on where the tasks' attempts happen to land. These look at the flash itself: `engine::a_writer_frees_the_cut_that_a_full_holder_has_turned_down`,
`engine::an_open_transaction_frees_the_cut_that_a_top_up_has_replaced`, `engine::a_repair_that_finds_no_room_leaves_none_of_its_attempts_on_flash`.
`engine::a_repair_does_not_discard_a_shard_that_has_become_a_last_copy` has the third rule.

**Cost.** A re-cut takes one more round trip, or 0.5 s if a holder has just frozen, and a repair's also a query for each shard that it abandons. The nodes' protocol has one more reply. What a top-up replaces during the end call is freed only after it.
