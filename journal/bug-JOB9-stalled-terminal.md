# JOB9: a stalled terminal lost healthy nodes

**Found by** an independent tester (a model).

**How it showed.** Ctrl-S for 30 s gave four restarts.

**Cause.** An agent drew the progress bar itself, and posted nothing while that write waited.

**Fix.** Agents queue what they have to tell, and one thread writes it.

**Cost.** One thread.

**Tests.** `test_a_stalled_terminal_loses_no_node`.
