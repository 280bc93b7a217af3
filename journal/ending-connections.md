# How does a connection end, when its program is hostile?

Any local user could stop a node in four ways, all at the end of a connection.

| The program | The node |
|---|---|
| Sends a TCP socket that has `SO_LINGER` and unsent bytes | closed it inside `read`, on a data thread, and slept for an hour |
| Queues hundreds of writes on its workspace, and hangs up | waited behind them to free it, on every data thread, for 18 to 47 s |
| Half-closes sockets with answers unread | freed the user's share while the kernel kept 64 KiB for each, and was killed in 6 s |
| Does that with the welcome | ran out of descriptors in flight, if it was not root, and nobody could connect |

## One rule

Nothing that a program can make slow is done on a data thread, and nothing that it can keep alive outlives its charge
(`gateway/session/ending.rs`). A user has up to four threads that free workspaces, four that close sockets, and four that close [descriptors which were sent](bug-SEC17-pipes-that-never-close.md). A socket is shut down at once, but
it and its charge are kept until `SIOCOUTQ` is 0, which it is as soon as a program exits. Locks are released before any of this.

A refused connection has no charge. A user may leave 256 refusals unread, and further connections are closed without one. The node accepts no more
while 256 sockets count against nobody, so closing must not wait long: a timer's signal ends each linger within 0.2 ms.

## Descriptors from a program

| Option | Why not, or why |
|---|---|
| `SO_PASSRIGHTS` off | Needs Linux 6.16. The node sets it where it can. |
| Receive them, and close them elsewhere | 253 for each connection fill the node's table, and then the kernel closes the rest in the reading thread. |
| **Peek first, and never read bytes that carry any** | One more system call for each read. They stay in the socket, and go when it is closed. |

`SO_OOBINLINE` is set because a read would otherwise discard an out-of-band byte, and its descriptors, that the peek had skipped.

## What is left

A signal does not hurry every close, but a slow one holds up only its own user. No kernel older than 6.16 was tried.

**Later.** The node hung up first and gave the charge back a moment after, so a user at their limit who reconnected at once could be refused. `connections_that_say_nothing_are_bounded` caught that on a busy machine. The charge now goes first.

**A test that stalled the others.** `a_workspace_that_is_slow_to_free_holds_up_nobody` starves 1,600 threads on one core. They then hold the lock on the process's mappings, for which the
nodes of the tests beside it were seen to wait, and a commit of one of those ran out of time. So it runs in a process of its own.
