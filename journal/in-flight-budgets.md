# Why six budgets of bytes in flight, and not three

There were eleven, and the aim was one for each of a node's roles: writing, reading and holding. Each role has two.

| Budget | Held while waiting for |
|---|---|
| Staging: a block that is compressed before its turn | the outbox |
| The outbox | a holder's inbox; and for fetching, when repair reads the extent that it will send |
| Assembling, for each user: a read of many parts | fetching |
| Fetching | a holder's serving |
| The inbox | the disk |
| Serving | the disk, and then the reader's socket |

**Fewer than four would deadlock.** Staging, the outbox, fetching and serving make a chain in which each is held while waiting for the next. If two of a chain
were one semaphore, the tasks that hold it for the first purpose could take all of it, and then wait for ever for the second. That the last is on another node is no help, since every
node reads from the others at once.

**The other two could join the chain, and each would tie two failures together.**

- The inbox could share with fetching or serving. Both are held until a *peer* acts. One paused node would then stop every commit that has a shard here, until its connections timed out. Now it stops only reads.
- Assembling could share with staging or the outbox. Both are held for up to 6 s by a write to a full pool, and the user's reads would wait behind it.

The inbox could instead go, with its credit, and leave the queue to TCP. We [measured](full-wire.md#what-we-tried) no gain in speed from that. It would make a holder's memory grow with its senders, and
leave a sender unable to tell a queue from a hung disk.

So they stay. They cost little: all but the outbox are [multiples of one size](../crates/README.md#the-memory-budgets), none reserves memory, and none is a setting.
