# The commit protocol

## The problem

A commit must be saved when it returns, atomic across arrays, fenced against a holder of locks that
was paused, and answered within 10 s whatever its size. Meanwhile holders die, restart with old disks,
and get drained. This entry was written with the code, before anything ran: the choices here rest on
reasoning, not on measurement.

## The shape

1. Begin logs a lock request (write and update only), and learns the version of the grant.
2. Writes are packed into an extent **in the writer's memory**. A full extent is cut into shards and
   sent while the program goes on. Each holder answers "synced, in my life *L*".
3. The end call sends the last extent, and logs one record: the pieces, the extents with their holders,
   and each holder's life.
4. The state machine refuses the record unless the writer's life is current and it holds the locks. If a
   holder is no longer in the life that it acknowledged in, the answer is `StaleHolders`: the
   transaction stays undecided, and the writer mends those extents and sends the record again.

## Options weighed

**Stream into open extents, or build each one whole in memory.** Streaming needs less memory: one block,
not one extent. But a holder that dies mid-extent leaves partial shards, which need a resume protocol, a
way to read back from an unsealed extent, and recovery of half-written records. Whole extents make a put
atomic and idempotent, and replacing a holder is "send the same bytes elsewhere". The price is an extent
of memory for each range being written, so the extent's size follows the node's memory: 6 MiB in 256 MiB,
60 MiB on a large node, where it keeps the map of 60 TB near a million entries. We chose whole extents.

**A generation for each placement, or the placing job's id.** A late delete must not remove a shard that
repair has put back. The first idea was a counter that deletes must name, but a shard is on flash *before*
the directory gives out the next number, and uncommitted shards would have needed a second rule. Tagging
each shard with the id of the job that placed it gives one rule for old versions, aborts, failed repairs
and returning disks: *a shard is garbage once its job is closed and no extent lists it*. That can never
become false again, so even a voter that lags may say it.

**Refuse a draining holder at commit, or accept it.** Refusing would make a drain stall every large open
transaction at its end call. Accepting is safe, because "drained" is itself a log entry that is turned down
while the node holds anything. We accept, and the writer moves such shards in the background.

**One abort, or two.** A view that outlives an aborted transaction must keep showing what it held, and
some of that is on other nodes' flash. So `Refuse` frees the locks and makes the outcome final, and `Close`,
sent when the last view is dropped, makes the shards garbage.

## Giving up is the subtle part

Once a record has been sent, the writer may not say `Refused` by itself, even after an answer of
`StaleHolders`: a delayed duplicate could land once that holder is up again. So the last 700 ms of the time
allowed are kept for logging `Refuse`. Only its answer makes a refusal; without one the caller gets
`OutcomeUnknown`.

## What it cannot do

A transaction of many GB that loses a holder just before its end call cannot resend its share in 10 s, and is
refused. The background top-up makes that window small; it does not close it.
