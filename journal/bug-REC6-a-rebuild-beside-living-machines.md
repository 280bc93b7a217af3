# REC6: after a rebuild, two directories answered

**How it showed.** A node that was rebuilt while it was only cut off ran a new directory. Machines that a rebuild had given up ran the old one, if they could not reach the rest.

**Cause.** Both went on unattended, and neither can tell a destroyed machine from one that is out of reach.

**Fix.** A rebuild [waits until each silent member is named](rebuild-reports-and-waits.md). A directory that has stopped [waits for all its voters](histories.md), and the rebuilt node never answers as one of those again.

**Tests.** `a_node_that_is_rebuilt_while_it_is_cut_off_runs_no_directory` and `machines_that_were_given_up_run_no_directory_out_of_reach_of_the_rebuilt_one`.
