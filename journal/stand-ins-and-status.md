# Starting stand-ins, and a status that does not flatter

**Problem.** Tests start hundreds of pools, many at once, and kill, freeze and wipe their nodes. They
act on what `up` and `status` say, as operators do, so a hopeful answer from either becomes a lost byte.

Timings are single runs of a development build on a 32-core AMD EPYC that was busy with other work
(load 40 for the 128 nodes).

| `saltpan ...` | 8 nodes | 128 nodes |
|---|---|---|
| `up`, new pool | 0.49 s | 2.9 s |
| `up`, after `down` | | 1.2 s |
| `status` | | 0.06 s |
| `down` | | 0.07 s |

Most of the 0.49 s is Raft seating five voters, one step every 50 ms. A new node of the 128 that does
not vote has about 2 MiB in use. Just after `up` the median node had 5 connections and the busiest 269; half
a minute later the median had 2.

## Is the node running?

A pid file lies once the pid is reused, and connecting to the socket hangs if the node is frozen. So a
node holds a POSIX lock on its pid file, and `F_GETLK` gives the kernel's word on who holds it.

The first version locked the existing file, which every user can open. Writing the security model showed
that any user could hold a read lock on it and keep the node from ever starting; `flock` on the pool's
directory had the same hole. Now the pid file is locked before it gets its name, and commands take turns
on the key, which only its owner can open.

A process that was sent SIGKILL keeps its lock, port and directory until its last thread is gone. So
`kill -9 ...; saltpan up` could have found it running and started nothing. `up` waits for a process that
has SIGKILL pending.

## `status` between a death and the end of its lease

For a second or more the directory still counts a dead node's shards. Calling the node `down` at once,
beside the directory's `under_protected_bytes: 0`, would tell a script that waits for "down, and fully
protected" to kill two more. So `status` counts what such a node held as under-protected. For the same
reason the totals are `null` without a quorum, never 0.

The other way round, a node that restarts within its lease is `up` in the directory throughout. Each node
therefore reports whether its present process has joined, and `up` waits for that.

Three `up`s run at once showed a third way to flatter. Two of them had nothing to start, so waited for
nothing, and returned "healthy: 0 of 5 nodes up". `up` now waits for any node that is joining, whoever
started it, and a pool with one is not called healthy.

A fourth showed as a test that failed now and then. A node hears of later joins by its next heartbeat, up to
0.4 s after `up` had returned. One that had joined second made two copies, and the directory rightly refused
its commit. With a commit from each node of a new pool of four, 30 commits were refused in 100 pools. Each node
now reports how many it knows to be up, and `up` waits until all agree: none was refused in 200 pools.

## Founding once

Founding twice gives empty voters a directory that calls all data garbage. The pool's id is derived from
its key, and founding is tied to making the key: with a key present nothing founds, and with a new key it
is another pool, which the old disks and nodes turn down. A marker "founded" was passed over, because
losing it would found again. The marker says the opposite, "not finished yet".

## Ports

Port 0 would give ports from the range that outgoing connections use, where a stopped node's port is soon
taken. Stand-ins draw from below it, and a node whose port has been taken is given another. The test takes
all five voters' ports at once. An address of its own for each pool (127.x.y.z) would have made clashes
rare, but tools that look for 127.0.0.1 would not find it, and moving is needed on real machines anyway.

## What the tests of operations found

`tests/operations/test_operations.py` was written from the promises before the first drain or repair had run on real
processes. Of its first 22 cases 21 passed. The other found that after three voters were wiped, `up` said
only "no quorum", and hid the directory's own advice to rebuild it; it now passes that on. Reading the
directory's code showed that `drain` would have given up after a minute on a node that is down, which is
how one is retired.

## The allocator

glibc is held to four arenas and fixed thresholds. That was decided from its manual, not measured against
the default. When voters grew to 120 MiB under a map of 368,000 entries, the first guess was memory that
the allocator had kept. `malloc_trim`, called in one from a debugger, took it from 113 MiB only to 98: most
of it is not the allocator's.

## Totals older than the list of nodes

Once, in a test that kills the leader and another voter, `status` showed nothing at risk. It did not recur in 408 tries, so the
cause is inferred. A node asked the directory for its totals and its members side by side. If the two leases ended between
the answers, the members said *down*, so the command stopped waiting, and the totals were from before. Now the members are asked
for first. The test is unchanged.
