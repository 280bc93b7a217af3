# K22: the Slurm hook wrote an old comment over the operator's new one

**Found by** a developer who checked the test of [K21](bug-K21-resume-with-a-new-comment.md), which [held the hook off](loosened-tests.md#a-lock-round-the-slurm-hook) to get round this.

**How it showed.** A comment that was set while the hook ran on a drained machine was replaced by the one before it.

**Cause.** Each run read the comment, called `saltpan` for up to 50 s, and wrote the comment that it had read, even when it had nothing new to say.

**Fix.** It writes only a comment that differs, and only if a second look finds the one that it read.

**Tests.** `the_hook_never_writes_an_outdated_comment_back` in `tests/operations/test_slurm.py`, and K21's test, which no longer holds the hook off.

**Cost.** One more `scontrol show` when the progress has changed. Slurm has no conditional update, so a comment that is set between that look and the write is still replaced. Once a drain has ended, the hook writes nothing until the machine is resumed.
