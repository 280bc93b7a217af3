# TRY11: a restart stripped a mapped output's extended attributes

**Found by** an independent tester (a model).

**How it showed.** An output that steps map had none of its extended attributes after a restart.

**Cause.** The fix of K115 gives such a name a new file, and carried only the ACL over.

**Fix.** All are carried over.

**Cost.** None.

**Tests.** `jobs/test_followed_files.py`, `test_a_mapped_output_keeps_its_extended_attributes`.
