# CON16: shards were deleted for a change that was then undone

**Found by** an independent tester who attacked other fixes.

**How it showed.** Three of six nodes were dead, and deleting an array was not confirmed. After a power cut, two old logs and a late third voter, the array was back, but three of its shards were gone.

**Cause.** [Users' answers waited](bug-CON12-read-before-the-fourth-record.md) for a fourth record. Orders to delete shards did not, in heartbeats or as verdicts. So a change that nobody was
told of could destroy bytes that had been confirmed.

**Fix.** The leader hands out garbage only once the entry that freed it has its fourth record. An answer with the verdict `Garbage` is held until all that its voter had applied has one. After 1 s it is
sent with `Undecided` in that place, since a node that returns must get its verdicts before it counts.

**Cost.** Flash is freed one sync later, and not at all while commits cannot be confirmed. A verdict of garbage from a follower can take a heartbeat longer, 100 ms.

**Tests.** `test_a_deletion_that_no_fourth_node_has_recorded_frees_no_shard`, `no_shard_is_called_garbage_on_the_word_of_three_nodes`.
