# ADT3: a paused rollback cut committed output

**Found by** an independent tester (a model).

**How it showed.** A machine froze while its rank set 200 MB aside, and woke after the job had finished elsewhere. Its `ftruncate` cut 3 of 5 committed lines, which were then in no file.

**Cause.** The rollback checked the fence once, before work of any length.

**Fix.** It reads the mark of K115 just before each truncation, rename, written piece and removal from the undo log. See [ending an attempt](ending-an-attempt.md).

**Cost.** Two opens for each MiB that is copied.

**Tests.** `jobs/test_earlier_attempts.py`, `test_a_paused_rollback_cuts_nothing_that_a_later_attempt_has_committed`.
