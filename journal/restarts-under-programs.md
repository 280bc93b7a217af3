# A program outlives its node's process

**Problem.** A clean restart of 0.2 s killed, by SIGBUS, every program on the node that held a spilled array or a view. The node's process had all
that they needed: the write sets, the pins and the batch's job. The directory freed the last two as soon as a new process joined.

## What carries a view across

| Option | Verdict |
|---|---|
| Pass the sockets and shared memory to the next process, by `exec` or systemd's descriptor store | Nothing for a crash, or for a stop and a later start. The write sets must be serialized all the same. |
| Have programs take their spilled bytes back before the node stops | Time and disk in proportion to the bytes, and a suspended program holds the stop up. |
| Give each begin a signed voucher | Costs every begin, and outlives `chmod` and `purge`, since a node that has crashed cannot know which were given back. |
| **Describe the ranges in a file at a clean stop; after a crash, begin again at the old version** | Chosen. No byte moves. The file is the node's own record of who held what. Without it, a claim is checked like any begin, so it gives nothing that `at=` would not. |

Every range comes back as a fork does: alone, writable if it was, and never committed. So one mechanism serves spills, kept views, forked children's
snapshots and open writers, which must reach their end call to be told. Spills could survive a crash if each write set were logged, at a cost to every store.

## Stores in flight

A store without an answer must be sent again, which is safe only if the node never started on it: `Scatter` may overwrite its slot, and a later
store may have been answered first. So a stopping node admits no more stores and answers those that it has. It also records each range's last started
call, and refuses a claim that would repeat one. A range with a store still under way after 3 s is left out, and is loud.

## The client

The pager's thread has a descriptor table of its own, which holds overflow files and outlasts `closerange`. It cannot be given the program's new
connection, and the node takes no descriptors, so the old workspace cannot be handed in either. The pager therefore connects for itself. Slots of the
old workspace stay mapped until they are stored, and are copied then. Open transactions are renewed by a background thread, since an idle
snapshot or an opener at a barrier makes no call.

The wait counts from the node's going, not from each call, so that a dead node costs a program one minute in all. An allocation that fits the node's last
word does not wait, or `saltpan down` would stall programs that have finished with the pool.

## The directory

A new process's join is now a lapse, like a silence. Heartbeats say whether the node has readers, so that an exit without any keeps nothing. That flag
would lag by 400 ms, so the first read after two idle seconds waits for one heartbeat, beside its own query.

A batch stays undecided beyond its incarnation, and is refused by the leader unless a heartbeat names it as adopted.

**A wrong guess.** Batches were first spared only when the leader knew that the process had exited. The tests on fake networks failed: that is
known only on the leader's own machine, so it would have worked for stand-ins alone. Now any lease that a probe ends early spares them, for the rest of
its term. A frozen or dead opener's batch keeps its locks for the full 4 s, where a probe used to free them after 0.75 to 2.5 s.
