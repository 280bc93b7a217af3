# SHR7: a purge succeeded while a colleague's server read an earlier form

**Found** by an independent tester (a model). The owner had rewritten the dataset and renamed the variable.

**Cause.** The purge's last look went through named snapshots only.

**Fix.** It also asks the leader, by `Query::HeldForms`, which deleted arrays others hold by pins or batches. The leader answers only once every node has reported since the purge, and counts an absent node that it has never heard as a possible holder.

**Cost.** A gate. While any deleted array is kept, a purge waits for a round of heartbeats.

**Test.** `security/test_every_holder.py::test_a_purge_fails_while_*`.
