# DS113: an overwritten dataset that had also shrunk could not be restored

**Found by** an independent tester of the directory's fixes, while another found [DS108](bug-DS108-restore-that-adds-nothing.md). They are one bug, and that entry has its cause, fix, tests and cost.

**How it showed.** A user past half their quota got `NoSpace`, with the words "this adds 0 B".
