# ST13: a damaged shard in the shard cache left the pool `degraded`

**Found by** the independent review of `817c83f`.

**Cause.** It was quarantined like any other. The directory does not know of cached shards, so nothing replaced it, and nothing deleted it.

**Fix.** It is dropped when it is found, with the other cached shards of its extent.

**Tests.** `test_storage.py::damage_to_a_cached_shard_does_not_leave_the_pool_degraded`, `engine::a_cached_shard_that_is_damaged_is_dropped`.

**Cost.** That extent is read over the network from then on.
