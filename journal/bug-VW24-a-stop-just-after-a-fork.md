# VW24: a child died if its node stopped just after the fork

**Found by** a developer (a model), when `test_children_forked_before_and_during_a_restart_have_their_spills` failed on a busy machine. At a load of 100 it failed in 10 runs of 30. An independent tester (a model) found it at the same time, as LOG4.

**How it showed.** The child warned that its node was gone, and died of SIGBUS in its parent's spilled array, although the node was back a second later.

**Cause.** The child started its connection's thread first, and its pager second. If that thread saw the connection's end in between, it closed the node's cache, and a pager cannot start without that.

**Fix.** A child starts its pager first (`Session::inherit`). The pager then claims the views from the next process, as it does in the parent. At the same load, 40 runs of 40 passed.

**Test.** `faults/test_restarts.py::a_child_that_first_runs_after_its_node_has_stopped_has_its_spills`.
