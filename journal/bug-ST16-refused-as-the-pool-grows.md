# ST16: a write was refused just after the pool had grown

**Found by** the project's own test suite.

**How it showed.** Once in a test, with eight nodes up and no fault, the first write on one of them raised `Refused`: "the pool grew past two nodes while it was open".

**Cause.** A node hears of new members with its next heartbeat. Until then it placed extents with the spares of a pool of one or two. The directory rightly
turned those down, and the node gave up. A transaction that was really open while the pool grew met the same.

**Fix.** An extent with too few spares is topped up like one that has lost a holder. If the directory is the first to notice, the node asks for the membership, tops up, and sends its record again.

**Cost.** Those extents are read back and sent once more.

**Tests.** `test_a_write_that_is_open_while_the_pool_grows_is_saved`, in which the node notices first, and
`engine::a_commit_whose_node_has_not_heard_of_the_third_node_is_topped_up`, in which the directory does.
