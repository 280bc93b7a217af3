# CNX13: under `-Ofast` a sum depended on where its ranks ran

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** 3e-38 and -2.5e-38 gave 0 on one node, and 5e-39 on two.

**Cause.** A node's ranks are combined in one rank's thread, with that program's flush-to-zero mode.

**Fix.** That thread takes the default floating-point environment meanwhile.

**Cost.** Three calls of libm for each node and round.

**Tests.** `test_a_sum_has_the_same_bits_on_one_node_and_on_two`.
