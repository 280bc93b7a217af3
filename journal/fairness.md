# Fewer mechanisms for fairness

**Problem.** Each finding of [the fuzzer](hostile-user-fuzzer.md) had been given its own cure. The leader had two windows (steps, time)
and two pauses, and five places kept a semaphore for each user by hand. One pause also hurt ordinary work: while any other user was
active, a user whose entries took over 2 ms got a third of the directory's thread, which is every barrier of a large job.

## What is kept

| Mechanism | Where | What it is for |
|---|---|---|
| One semaphore for each user, `Shares` | `runtime/shares.rs` | Calls on a connection, calls at a voter and on their way there, waiters, the outbox's queue, scattered reads. A flood queues behind itself. |
| One queue that serves whoever has had least | `consensus/replica/fair_queue.rs` | Commands and questions at a voter. |
| One pause: after an item of over 20 ms, its user waits as long again | the same | An item cannot be interrupted, and another user's commit needs several turns. |
| One window: 15 ms of a user's entries logged and not yet applied | `consensus/replica/leader/proposals.rs` | The log is first come, first served, so this bounds what anyone waits behind. |

The window is reckoned from the entries' allowances and the user's measured speed, and is never over 2 million steps, since a user
can be cheap until it matters. The pause for entries over 2 ms is gone, with the record of who is active. The fuzzer's journal had
already found that it "changed nothing that we could measure". A barrier's entries are far below 20 ms, so they now get all the time
that others leave.

Not merged: the gateway's share of threads and its rate limit. They bound processor time, which a semaphore of calls does not.

## Reconnecting

Seed 5008 paused the victim for 1.02 and 1.11 s while one user connected, sent up to 512 calls and hung up, on every node. Hanging up
gives a user's share back at once, but voters and holders still work on its calls, so nothing bounded the rate. No new mechanism was
needed. A connection, and each call that it abandons, now count against the rate limit that large messages already have, which applies
only while another user is at work.

## Measured

On eight quiet cores, three runs each ([raw](../bench/results/small-commit-and-fuzzer.txt)), with the fuzzer's limits unchanged. The seed's two episodes of
reconnects on every node, replayed alone, pass; in the first the victim makes 2,500 commits where it made 750. Replayed alone, the old code also passed, with pauses of
0.4 to 0.5 s, so this shows the margin and not the failure. The seed's whole 22 minutes were run again only on an overloaded machine, [and failed](hostile-user-fuzzer.md#what-is-still-open). `--only tiles --seed 4` passes, with a longest
pause of 0.62 s where it had 1.22.
