# USR7: a failed job's last line was public

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** Another user read a token and a private value from the attributes of a job's record.

**Cause.** The reason for a stop quoted the rank's last line of errors, and attributes are public.

**Fix.** The line never leaves the rank's own launcher, which prints it.

**Cost.** `saltpan job` shows the rank and its status, without the line. Older records keep theirs until they are deleted.

**Tests.** `jobs/test_identity.py`, `test_a_record_quotes_nothing_that_a_rank_printed`.
