# SHR6: a new leader denied a holder whose node had been the leader

**Found** by an independent tester (a model). Dask workers on other nodes got `PermissionDenied` while that node restarted.

**Cause.** The leader said "no" once all nodes with a lease had reported, though versions were still kept for one that it had never heard.

**Fix.** It says `Unavailable` for a version that is kept for such a node, until that has been back for 5 s. Waiting for as long as the node awaits its programs was tried first: after a crash of the whole pool, it kept every rightful refusal waiting too. A pin is also renewed before a begin at its version.

**Cost.** Meanwhile a user who is no holder gets `Unavailable` too.

**Test.** `security/test_holders.py::test_a_holder_is_not_denied_by_a_leader_*`.
