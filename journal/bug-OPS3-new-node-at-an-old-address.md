# OPS3: a new node answered for the dead one whose address it had

**Found by** an independent tester (a model).

**How it showed.** `status` showed six voters, and `drain` of the dead node never ended.

**Cause.** Calls between engines name an address and no node.

**Fix.** A member that is out of service has no address once another has joined there, for any call of the engine. A report also names its sender.

**Tests.** `a_new_node_does_not_answer_for_a_dead_one` in `tests/operations/test_what_is_safe.py`.

**Cost.** A call to a node that is out of service takes a pass over the members.
