# SIB3: a purge succeeded while a colleague's batch read an earlier form

**Found** by an independent tester (a model). A part that began after the purge read the old values.

**Cause.** As for SHR7: the purge knew only named snapshots.

**Fix.** `Query::HeldForms` counts open batches too.

**Cost.** A batch holds all that its user may read, so a colleague's long batch can make a purge ask for `--leave-others`.

**Test.** `security/test_every_holder.py::test_a_purge_fails_while_*`.
