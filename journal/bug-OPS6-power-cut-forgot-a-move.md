# OPS6: a power cut forgot a confirmed move-node

**Found by** an independent tester (a model).

**How it showed.** All voters ran, but the moved one was refused, and the pool stayed stopped.

**Cause.** A stopped pool takes addresses from the views that nodes save in the background. The command returned once the log had the move.

**Fix.** It returns once a quorum of voters has synced that membership. Reading addresses from the log at a start would have trusted entries that may not be committed.

**Tests.** `a_confirmed_move_survives_a_power_cut` in `tests/operations/test_what_is_safe.py`.

**Cost.** One more sync, and up to 2 s if a voter is silent.
