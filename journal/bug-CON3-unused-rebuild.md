# CON3: A rebuild that was never used replaced a later one

**Found by** the independent review of `817c83f`.

**Seen.** Two survivors were rebuilt, and one was started much later. If its id was the higher, all that had been saved since was gone. A rebuild on a node that was merely cut off did the same.

**Cause.** Epochs were ordered by node id, and any higher one won.

**Fix.** A rebuild is an order, which the node drops at its start if it finds a directory running. One that was carried out in isolation halts when it meets the pool. [The design](histories.md) has the rest.

**Tests.** `test_consensus.py`: `a_rebuilt_directory_that_was_never_used_does_not_replace_a_later_one`; `consensus::a_rebuild_on_a_node_that_was_cut_off_halts_when_it_meets_the_pool`.

**Cost.** A rebuilt node polls for 3 s before it leads.
