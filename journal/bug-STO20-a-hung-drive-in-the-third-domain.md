# STO20: a hung drive in the third failure domain refused commits for a minute

**Found by** an independent tester (a model), of [STO2](bug-STO2-dead-drive-in-the-third-domain.md)'s fix.

**How it showed.** In racks of two, two and one nodes, the lone node's drive hung. Commits were refused until its probe had timed out.

**Cause.** Writers fell back on two domains only for a drive that had failed. And a drive that hung in `open` or `statvfs` was not even called slow, since those calls were not timed.

**Fix.** A node whose disk the leader names as stalled, at 2.5 s a call, counts as having no drive. A put of any size stops waiting for it. Those two calls are timed if they stall (`Queue::watch`).

**Test.** `engine::commits_go_on_beside_a_hung_drive_in_the_only_node_of_a_third_domain`.

**Cost.** A stall of 2.5 s there leaves the commits of that time in two domains, and under-protected, until repair has spread them.
