# How the campaign is built

The design fixes what the campaign does. These are the choices that it leaves open.

## Exact answers, whatever the number of ranks

**Problem.** A job that loses two nodes restarts on 12 ranks instead of 16. With a tolerance, a stale
block in a smooth field could pass; with ordinary sums, the answers would depend on the split.

- The stencil has no reduction, so it only needs `-ffp-contract=off` and no libm.
- k-means sums in integers, in steps of 1/16384. The first version truncated. That bias of 3e-5 grew
  over ten sweeps to 5.5e-4 against scikit-learn, and failed the test. Rounding keeps it under 1e-4.
- DBSCAN names a cluster for its first core cell, and gives a border cell to the first-named cluster
  beside it. A sequential DBSCAN does the same, so the labels equal scikit-learn's exactly.
- A digest is a sum over 8-byte words, each hashed with its position. Parts add up in any order.

On 1, 7 and 128 threads, a field of 128 rows gave the same eight answers.

## A reference that no machine has to hold

Repeating one tile of field on every node would make the reference cheap, but would then miss blocks
that were mixed up between nodes. Instead a reference rank makes its own slab from the seed, with a
halo of one row for each sweep. At full size that is 13% more arithmetic, and no field is exchanged.

## Keeping k-means out of the way

A benchmark of storage should not be bound by a careless kernel. One sweep of one rank's 256 MiB,
with GCC 12 on a busy AMD EPYC:

| | ms |
|---|---|
| `-fno-trapping-math`, without which the search for the nearest mass is not vectorized | 95 |
| The same with `?:` for the masked sums | 109 |
| **The sums' loops exchanged, and the inner one unrolled** | 58 |

The wrong guess was that the masks were at fault. `-fopt-info-vec-missed` showed that GCC had
vectorized across the eight masses, and not down the column.

## Resuming with no checkpoint

Each rank commits a mark for each of its rows in the transaction that holds the rows. Marks by rank
would mean nothing to a restart with fewer ranks.

Ranks can be one sweep apart when they are killed, so two saved fields take turns, and the restart
begins after the least mark. One field rewritten in place would save a third of the flash, but a rank
that is behind needs its neighbour's old rows, which nothing pins once the job is dead.

A killed rank's commit may still be on its way. So a restart reads its marks under their lock, which
waits for that commit or its refusal.

## Meeting through the pool

If each rank wrote its own word and watched all the others, a barrier would read a small extent from
every rank on every rank, each time it woke. Instead each rank appends to one array, and the barrier
is over when that reaches a known length. Appends take no locks, and a length comes with any begin, so
no data is read. The same array carries k-means's sums. On a busy machine, all ranks had left a meeting
31 ms after the last end call with 16 ranks at full size, and 29 ms after it with 256 ranks on a small
field (medians). Every append wakes every waiter, so that run made 23,224 begin calls in five sweeps.

MPI is loaded at run time through the MPICH ABI, so that building saltpan needs none.

## Cleaning up

A signal handler cannot clean up after `kill -9`. A small shell process holds one end of a pipe, and
stops the pool and deletes it when the other end closes. That is the only path, so every run tests it.
