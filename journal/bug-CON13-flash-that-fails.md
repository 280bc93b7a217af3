# CON13: a voter whose flash failed passed for one with an empty disk

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A commit was on three voters. After a power cut two of them had old disks, and the third could not read its log, or could not sync it, for half a minute.
The pool resumed without the commit, and with no error. An error that passes is no loss, so that was two losses. Simulated: every seed, in both forms.

**Cause.** A voter reports no log that it cannot write, since the others would wait for it to stand. But a recovery poll took that for an answer, and an empty disk.

**Fix.** The report says how far the log on the failed flash may go: to its end if it could be read, and else beyond every other. A poll counts the node as silent
if that is further than any other voter's log (`drop_failed_logs`). So a log that cannot be written, and has nothing new, still holds nobody up.

**Cost.** One more field in the protocol. After a power cut, a pool of five waits for such a voter as it does for a dead one: until its flash works, or it is given an empty directory.

**Tests.** `a_voter_that_cannot_read_its_log_does_not_pass_for_one_with_an_empty_disk`, its twin for writing, and
`a_pool_of_five_does_not_wait_for_a_log_that_cannot_be_written_and_has_nothing_new`.
