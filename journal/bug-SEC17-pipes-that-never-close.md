# SEC17: a pipe that never closed stopped all new connections

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Before Linux 6.16 a node cannot refuse descriptors. A user sent pipes whose lock a `splice` held, then flooded the socket, and nobody else was welcomed.

**Cause.** The pipes held all that user's closing threads. Their refused sockets waited for those, each with one of the 256 places for connections that count against nobody.

**Fix.** A socket is first read up to any descriptor, which cannot block. Only one that has descriptors in it goes to the threads that can be held up, and it gives its place back.
Once 16 such sockets of a user wait, an ACL on the socket's file keeps that user from connecting until they are closed (`gateway/blocklist.rs`). So the node keeps at most a backlog more of them.

**Cost.** One more hand-over between threads for such a socket. If the socket's file system has no ACLs, the node logs that, and those sockets keep their places as before. `/run` has them.

**Tests.** `a_pipe_that_never_closes_keeps_nobody_from_connecting`, `a_user_whose_sockets_do_not_close_may_not_connect_until_they_have`.
