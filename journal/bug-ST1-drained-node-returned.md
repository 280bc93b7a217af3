# ST1: a drained node went back into service after a silence

**Found by** the independent review of `817c83f`.

**How it showed.** Three drained nodes were frozen for 7 s. They came back `up` and took shards, and switching them off lost data.

**Cause.** A process whose lease has ended joins again, and `Join` made any node `Joining`, and then `Up`.

**Fix.** A process that the membership already names sends `Rejoin`, which leaves a drained node drained. The directory decides that when it applies the
command, so a drain that ends just before it is kept too. `Join` is unchanged, so that old logs replay as they ran.

**Tests.** `test_storage.py::drained_nodes_stay_drained_through_a_silence_and_can_be_switched_off`, `directory::a_drained_node_stays_drained_until_it_is_restarted`.

**Cost.** One more command in the log's format.
