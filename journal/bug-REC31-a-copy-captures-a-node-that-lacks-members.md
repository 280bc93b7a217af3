# REC31: a copy captures a node that lacks some members

**Fixed since:** see [clones-and-copies.md](clones-and-copies.md). Found by a developer (a model), from one failure of `test_a_copy_that_restarts_does_not_capture_an_original_that_has_not_run_since` under heavy load.

**How it showed.** The original's node that the copy lacked had the copy's addresses on record, and refused its own voters. When this is forced, the node also answers reads with the copy's values.
It saves the copy's newest commit too, so the original's voters take their disks for old ones: "version 111 was committed, but the voters that answer have it only up to 40".

**Cause.** `Shared::check_addresses` refuses only a caller that has another address on record. A node that has not run since the copy was made sees no fork, so [REC4](bug-REC4-copy-takes-the-original-over.md)'s `is_elsewhere` is not asked.
One caller that is missing from its saved membership is then enough. The node takes its commit and its address, polls it, and takes the copy's membership as the newer. A member is missing in two ways:

- It joined while the node was down. That needs no load.
- The node was killed before it had saved it. `watermark::keep` saves in the background, and a node goes into service without waiting for it.

The second fits the first failure, which gave the same error. That run's disks are gone, so it is not proved. The older test can still fail in this way, and is unchanged: it did once in about 200 runs.

The copy must have the original's address for that node. One that is renumbered with only its own machines, as the runbook says, never calls it.

**Why it is open.** Two fixes were considered, and neither was built.

| Fix | What it leaves |
|---|---|
| Save the membership before going into service | Members that join later. A node that cannot write its watermark would no longer serve. |
| Take no commit or address from a caller that is not on record | Old disks, emptied disks and nodes that a rebuild gave up must hear nodes that they do not know, and a node that has saved nothing looks like an emptied one. |

A fix probably needs both, and runs of the simulation.

**Test.** `test_recovery.py::test_a_copy_does_not_capture_a_node_that_lacks_some_members`, which is expected to fail.
