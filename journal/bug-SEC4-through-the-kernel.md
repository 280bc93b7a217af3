# SEC4: a program stopped its node through the kernel

**Found by** the independent review of `817c83f`.

| How it showed | Cause | Fix |
|---|---|---|
| A dozen sockets with `SO_LINGER`, sent to the node, took it down. | A read closes the descriptors that came with the bytes, and the last close may sleep. | The listener refuses descriptors (`SO_PASSRIGHTS`, Linux 6.16). On any kernel the node peeks first, hangs up, and closes on threads that serve no calls. |
| Workspaces kept after a hang-up got the node killed. | Their pages stayed charged to it, and counted against nobody. | A workspace is punched out before its charge is given back. |
| Reading the cache's holes got another user's job killed. | The governor took those pages for cache. | It counts no more as cache than the cache's index has. |
| After unread welcomes nobody could connect. | Their descriptors stayed in flight, against the node's limit. | A connection keeps its charge until its output has been read. |

[How a connection ends](ending-connections.md) has the design.

**Cost.** One more system call for each read from a program. A user who leaves answers unread has fewer connections left.

**Tests.** `test_a_descriptor_that_a_program_sends_does_not_stop_its_node`, `test_workspaces_that_outlive_their_connections_do_not_kill_the_node`,
`test_touching_the_holes_of_the_cache_does_not_kill_others` and `test_unread_welcomes_do_not_keep_others_from_connecting`.
`test_nor_does_it_where_the_kernel_cannot_refuse_descriptors` runs real nodes with the socket option turned off by a seccomp filter, and the gateway's `endings` tests never set it.
No kernel older than 6.16 was tried.

**Other ways through the kernel** are [SEC14](bug-SEC14-spliced-answers.md), [SEC15](bug-SEC15-spliced-pages.md), [SEC16](bug-SEC16-many-mappings.md) and [SEC17](bug-SEC17-pipes-that-never-close.md).
