# STP2: a node's clean restart ended a job with `save_every`

**Found by** an independent tester (a model). With steps of 1.5 s, the job failed and lost all of them.

**Cause.** A stopping node waited for twice the longest time between verdicts, which was 0 before the first save, and at most 10 s. It needs the open step, the next, and the save.

**Fix.** It waits up to 30 s for that save. If none comes, it hands the interval to its next process: the layers, the footprint, who has claimed what, and the batch that holds the step's version. Only an open transaction then fails, as in a step that is saved.
Handing over at once would be quicker, but loses all since the last save if the node stays away.

**Cost.** A node under a job that makes no progress takes 30 s to stop. The service's `TimeoutStopSec` went from 30 to 50.

**Test.** `jobs/test_unsaved_restarts.py::a_node_that_stops_waits_for_two_steps_and_a_save` and `steps_that_cannot_be_saved_in_time_are_handed_over`.
