# OPS12: `up` restarted every stand-in to move one

**Found by** a run of the tests under load.

**How it showed.** The leader had been killed, and its port taken. On a busy machine, `saltpan up --node 0` stopped and renumbered the other two, 58 ms after they had elected a leader.

**Cause.** It asked once whether there is a directory, and took an election for a lack of quorum.

**Fix.** It asks for 10 s.

**Test.** `tests/faults/test_lost_and_moved_nodes.py`: `test_up_moves_a_node_whose_port_is_taken_and_disturbs_no_other`, which is unchanged, and shows it only by chance.

**Cost.** Where there really is no quorum, `up` renumbers 10 s later.
