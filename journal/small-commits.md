# A small commit: 13 synced writes' time, then 11, then 13 again

**Target.** A whole 4 KiB transaction from Python in at most ten times one synced 4 KiB write, which takes 0.30 ms
on the test machine (`python -m bench.yardsticks small-commit`).

It was 13.3. It has four steps in a row: log the lock, ask a voter for the range's shape, put three copies, log the
commit. On a virtual machine waking a thread is slow, and reading the code suggested about forty wake-ups; they were not traced.

| Change (`de3670f`) | Saves |
|---|---|
| A lock that is granted at once to a transaction that reads nothing comes with its ranges. | One round trip |
| A write and its sync are one errand for a blocking thread, in the log and in the slabs. | Two wake-ups, three times |

Together they gave 11.4 and 11.8 in two runs, so **the target is still missed**. The slowest 1% during a campaign is
4 to 5 times the disk's own, which meets it.

Later it measured 12.3, 13.2 and 13.3, and the release 13.7, 13.7 and 13.8 on another machine. In between, commits began to wait for a fourth voter's sync, which closes a way to
lose one ([audit](audit.md)). That is the likely cause, though it was not measured alone, and it is worth the price.

What is left is mostly the shared disk. Eight stand-ins put 13 syncs and 16 writes for each transaction through one
device that serves one request at a time; on separate machines five voters sync side by side.

**Not built:** logging no lock at all for a blind write, and letting the commit record take and free it in one step. It
would save five of the 13 syncs. But the end call would then be the one to queue for locks, and it must return in 10 s,
so it needs a way back to the present path. That is a change to the commit protocol, for one millisecond.
