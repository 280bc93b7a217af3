# ST29: a node with small shards stayed over 90% full

**How it showed.** A node whose flash was 92% full took no ordinary writes, and was never [relieved](bug-ST18-drain-overfills-a-node.md): the directory counted 89% for it.

**Found by** a review of the [tests that were loosened](loosened-tests.md).

**Cause.** The directory counted each shard's own bytes. On flash a shard takes whole pages, and one of over 16 KiB takes at least one more for its checksums. A node turns writes down by what is on its flash.

**Fix.** The directory also counts what each node's shards take on flash. Relief, spreading and widening go by that, both for the node that gives a shard and for the one that takes it, so none overfills another.
Quotas, `status` and the estimate of a drain count as before.

**Tests.** `engine::a_node_whose_flash_is_92_percent_full_is_relieved`. `store::a_shard_takes_as_much_flash_as_the_directory_reckons` keeps the two counts equal.

**Cost.** One more sum for each extent that is listed or freed. The count is in no snapshot or log entry. Spreading stops at 85% of the flash itself, which with shards of 128 KiB is 3% sooner.
