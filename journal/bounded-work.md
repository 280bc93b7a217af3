# Bounding the work of a log entry

**Problem.** Every voter applies every entry, on one thread, and again at each restart. In 0.1 nothing bounded that work. Eight
ranks that each locked 4,096 columns stopped all commits for 15 to 24 s, and one request with crafted strides stopped them for good.
A read of 5,000 columns got a page of the map for each, and the answer killed the voter that made it. With 8,000 waiters for one lock,
every release looked at all of them, and so did every applied entry.

Reading the code for the same fault found more: deleting an array, collecting old versions, the check that a commit holds its locks,
the search for lost bytes, the search for a change, and the leader's look for waiters that may overtake. Each cost as much as some
part of the state that a user can make large.

## What is checked before an entry is logged

| Option | Verdict |
|---|---|
| Limit the size of requests | Not enough. One strided range can meet a million claims, and a delete is a few bytes. |
| Let the leader try each command first | The leader's thread is the bottleneck, and would do everything twice. The state also changes before the entry is applied. |
| Stop by the clock | Voters would stop at different points, and disagree. |
| **Count steps, and log an allowance with each entry** | Chosen. The other three were turned down on paper. |

A step is about one visit to an index entry. The count depends only on the state, so every voter stops at the same point, also one that
has just loaded a snapshot; a property test applies each command to both, with allowances so small that work stops anywhere. A command
counts before it changes anything. If its allowance runs out it does nothing, and the leader logs it again with eight times as much, up
to a limit. So a small command carries a small figure, and the leader can add figures up: a user has about a thousand small entries in
the log and unapplied, or one large one. Beyond the limit, a request for locks is refused, and a commit is staged in smaller records.

This is why no structure here may depend on its own history. An R-tree would have suited the claims, but one that is rebuilt from a
snapshot visits other nodes than one that grew. A first draft of the bulk delete moved whole leaves, whose boundaries differ in the same way.

## Making ordinary requests cheap

- **Claims are indexed along each axis.** A search walks the byte spans and up to three axes side by side, and ends when the first of
  them does. Two strided ranges are compared by the Chinese remainder theorem, where 0.1 walked one of them.
- **A waiter remembers one blocker**, the last in the queue before it, and is not looked at until that one ends. A release searches nothing.
  Waiters for which an entry has no steps left are reviewed by later entries, in their own user's turn.
- **A delete moves the map aside in one step**, as does a write that covers hundreds of entries. Collections free it bit by bit.
- **An answer to a begin has about one page of the map**, whatever its number of ranges.
- **A question that waits is filed under its transaction or its array**, and costs nothing until that changes.

`cargo run --release -p saltpan-directory --example costliest`, single runs on one thread of a busy AMD EPYC (load average 60 to 120 on 32 cores):

| Entry | Time |
|---|--:|
| Lock 4,096 columns, beside 28,672 others | 10 ms |
| Refuse 4,096 crafted strides | 23 ms |
| Commit 262,144 single bytes; overwrite each of them | 104 ms; 182 ms |
| Delete that array; one collection of it | 16 µs; 2 ms |
| Commit 4,096 tiles; overwrite each of them | 77 ms; 108 ms |
| Open 16,384 ranges | 8 ms |

In another run, on a busier machine, the 182 ms were 280.

## Turns

Each call to the directory names the user whose program caused it. That is a property of the task, so no caller can forget it. A voter
queues commands and questions by user, and serves whoever has had least. Fair order alone was not enough on paper: a commit needs a dozen
turns of the thread, and a user whose every item takes 100 ms would put one between each. So after an item of over 20 ms, its user
pauses for as long again. Begins are batched by user on each node, not by node.

[The fuzzer](hostile-user-fuzzer.md) then showed two things that this design had missed. Calls also queue on the connection between
nodes, and a window of steps held up to 140 ms of real work.

## A bug that it uncovered

Removing one background task changed the order of events in a seeded test, and a read then failed with `RangeLost` while four of five
nodes restarted. The cause was in 0.1. A leader that has lost its quorum hears from nobody, so it logged the end of every lease. If it won
the next election, those entries were committed, and sound bytes looked lost until their nodes had joined again. The end of a lease is now
logged only after a quorum has confirmed the lead, which costs one round trip.

## What is still not bounded by a constant

- Ending a node's lease costs as much as the extents that it holds: 50 ms at 60 TB on 512 nodes. No user causes that.
- A page of an old version passes over retired entries near its start, and a snapshot or a rename touches each of its arrays. Both are
  bounded by their user's share of the directory, and are followed by a pause.
- Many users who are all costly share the thread equally, and all are slow.

## Still slow: 5,000 columns as views

The transaction of 5,000 columns now begins at once and harms nobody, and its test reads five of them by copy calls. Taking all 5,000 as *views* gives the right
bytes too, but took 348 s on a busy machine: a small view is copied when it is made, and these are 20 million runs of one byte. Small views should be filled when first touched.
