# HIS1: a rank was blamed for a node that was stopping

**Found by** an independent tester (a model).

**How it showed.** A rank connected while its node took a second to stop. It was refused, and its `--uses-steps` job ended.

**Cause.** A stopping node closes its listener, but answers open connections until its commits have ended. So the launcher heard that all was well.

**Fix.** From the handover of its teams on, a node reports itself as interrupted and out of service. The second keeps the restart from spending `--max-restarts` on the same closed socket.

**Cost.** None.

**Tests.** `test_a_rank_that_cannot_connect_to_a_stopping_node_is_started_again`.
