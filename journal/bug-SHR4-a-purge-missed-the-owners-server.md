# SHR4: an owner's purge did not reach their own server (in part still open)

**Found** by an independent tester (a model). The old URL gave the purged values for as long as anybody asked.

**Cause.** An owner may read versions from before a purge, and the server lent that right.

**Fix.** For each chunk, the server asks for the version's guards, and lends it only if they admit the group's audience. A purged version's guard now has the mode 0. **Still open:** an earlier form under another name is not purged, and the purge's last look leaves out the caller's own pins. Counting those would fail every purge beside the owner's own open dataset; a pin must first say that it is lent.

**Cost.** One more query to the directory for each chunk.

**Test.** `serving/test_reach.py::test_an_owners_purge_reaches_their_own_server`; for the rest, `serving/test_reach.py::test_a_purge_reaches_an_earlier_form_*`.
