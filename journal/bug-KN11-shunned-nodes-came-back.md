# KN11: a partial partition used up the restarts

**Found by** the documents' own admission. An independent tester (a model) reproduced it.

**How it showed.** The job left one node, took it back and left another, until `--max-restarts`.

**Cause.** It left whichever node the first report blamed, and only for one attempt.

**Fix.** It leaves the node that most reports blame. The plan keeps all such nodes until a step commits.

**Cost.** One optional field in the plan.

**Tests.** `test_a_job_leaves_the_node_that_is_cut_off_from_some`.
