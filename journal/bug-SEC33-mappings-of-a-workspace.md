# SEC33: many mappings of a workspace slowed other users' reads

**Found by** a developer (a model), with [SEC16](bug-SEC16-many-mappings.md).

**How it showed.** Beside a user with 240,000 mappings, another's first read of 1 MiB took 94 ms at the median, against 2.7 ms.

**Cause.** To map or unmap part of a workspace, the kernel waits for the file's lock while it holds the lock on all the node's mappings. A program could make it do so without pause.

**Fix.** The node times each mapping and unmapping, by user (`gateway/stalls.rs`). While another user has work, a call that needs a new mapping waits until its user's have taken no more than a tenth of the time, beyond a burst of 200 ms.
That bounds the time, whatever makes the lock slow, where the earlier attempts bounded the number of mappings.

**Tests.** `security/test_security.py::many_mappings_of_one_users_workspace_do_not_stall_others`, and the unit test in `stalls.rs`.

**Cost.** A single stall is as long as before, so one read can still meet one. On a starved node, an honest user who connects many programs at once may wait too.
