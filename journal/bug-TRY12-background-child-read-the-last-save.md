# TRY12: a rank's background child read the last save

**Found by** an independent tester (a model). Started with `&`, it read 0 and not 3, with no error.

**Cause.** The node knew a job's processes by their parents, and the shell between had exited.

**Fix.** It also knows them by the number that a launcher gives all processes of an attempt, as their limit on file locks.

**Still open.** A job that no `saltpan run` has started has no such number, and a child on another node is not known there. A rank could take a number when it joins, and a node could ask the job's nodes about `SALTPAN_TEAM`. Neither has been tried.

**Cost.** One more file of `/proc` for each call of another process of that user, while a job has unsaved steps on the node.

**Test.** `jobs/test_unsaved_footprint.py::a_ranks_background_child_does_not_read_the_last_save`.
