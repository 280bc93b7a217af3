# Range locks

**Problem.** Locks are exact to the byte, so 1,000 ranks with disjoint tiles of one array never wait.
They are decided inside the replicated state machine, where a slow step holds up the whole pool.

## Finding conflicts

An index of spans (see [versioned-map.md](versioned-map.md)) settles slabs. It does nothing for
columns, whose spans all overlap. Locking 1,000 disjoint columns of 4,096 runs each:

| Test for a shared byte | Each lock | All 1,000 |
|---|---|---|
| Walk the runs of one range (`Selection::overlaps`) | 34 ms | 34 s |
| **Intersect the ranges axis by axis** | 14 µs | 14 ms |

(`cargo run --release -p saltpan-directory --example scale`, and the same with
`bench/results/directory-scale-plain.patch`; one run each on a busy AMD EPYC.) A basic index is a product
of arithmetic progressions, so two share a byte exactly when they meet on every axis. A property test
compares the result, and the order of grants, with sets of bytes. Slabs take 2.6 µs. Passing one lock
down a queue of 1,000 takes about 100 µs a step, since every waiter on those bytes is looked at.

## An index means what it does at the grant

`x[-1]` moves when someone appends. Resolving it at the grant alone would leave it queued for the wrong
bytes until then. So waiters are resolved anew whenever their array grows or goes, and a begin at the
version of the grant sees exactly the locked bytes. Holders keep what they were granted.

## Fairness, deadlock and hazard 12

First come, first served, all ranges at once. There are three kinds of cycle:

1. **Through held locks only.** That is `Deadlock`, for the request that closes it. The search runs only
   if the asking thread already holds something, which is rare.
2. **A holder queues behind someone who waits for it.** It passes that waiter at once, and no other.
3. **Through something that the directory cannot see**, such as an MPI barrier. A request that no holder
   has blocked for 1 s overtakes the waiters ahead of it, by a log entry.

A fixed delay starves the waiter: two loops that each hold for 6 s, out of step, pass it for ever (the
test for this fails when the delay is made fixed). Doubling the delay at every overtake would end that,
but the tenth rank of a stuck job would wait 512 s. So the delay doubles for each *round*, and a round
ends only when the holder that blocked the waiter lets go. In a stuck job nobody lets go, and every rank
passes after 1 s. In a running job rounds go by, until the delay outlasts the holders and the waiter gets
its turn. Rounds are the leader's own, and start again with a new leader.

A request that is turned down is refused for good. Otherwise a delayed copy of it could take locks that
nobody would ever free.
