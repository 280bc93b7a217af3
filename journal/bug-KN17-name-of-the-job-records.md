# KN17: anyone could take `.jobs-UID`

**Found by** the documents' own admission.

**How it showed.** A user who made that name first kept its owner from running jobs.

**Cause.** The directory hid the name, and did not reserve it.

**Fix.** Every edit that gives a name refuses it to all but that user and operators. Older log entries replay as they did.

**Cost.** A name that was taken before the upgrade still needs an operator.

**Tests.** `test_a_stranger_cannot_keep_a_user_from_running_jobs`.
