# K128: a user could rename an archive's stores away

**Found** by an independent tester (a model). The archive's folder was writable and not sticky.

**Cause.** Nothing looked at its mode.

**Fix.** A node writes no store there, and gives the `chmod +t`. The folder's owner, and those above it, are the operator's to trust.

**Cost.** A project's folder of mode 2775 is refused until it is sticky.

**Test.** `archives/test_derived_rights.py::test_an_archive_that_others_could_rename_away_takes_nothing`.
