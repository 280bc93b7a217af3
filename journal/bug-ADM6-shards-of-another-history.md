# ADM6: the shards of a history that was given up were never freed

**Found by** an independent tester (a model).

**How it showed.** Nodes that left a rebuilt history by the runbook kept its shards for ever.

**Cause.** A shard that is not listed is garbage once the incarnation that placed it has ended. One that the kept history never had never ends.

**Fix.** The node asks a quorum for the newest membership, after it has listed the shards. An incarnation beyond its node's last is then not of this history. If it is of a later rebuild, its shards are deleted at once, since only an operator takes a node out of that history.
Others may be from before a mistaken `resume --lost`, so they go once the node has run for `rebuild_hold_s`.

**Tests.** `tests/faults/test_abandoned_shards.py`. The case that waits for the hold has no test of its own.

**Cost.** None.
