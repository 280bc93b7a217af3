# VW3: views that had fitted did not fit after a restart

**Found by** an independent tester (a model).

**How it showed.** Of 8,000 read views about 6,800 came back, and their programs died of SIGBUS.

**Cause.** Each came back as a transaction, at twice its charge, and three refusals were final.

**Fix.** A claim is charged as one range. A range that was handed over is never refused once it has been taken from the handover, which would have lost its bytes. Each claim gives its process another 10 s for the next. Refused claims [are repeated](bug-CHK3-one-refusal-was-final.md).

**The remainder.** Each range still had a write state and a map of its own, so the node's memory doubled, and on a nearly full stand-in of 256 MiB the kernel killed a program in one run of four.
A user's read ranges that come back now share one write state, and one map for each array and version, as a transaction's ranges do. The table of unclaimed ranges shrinks as it empties.

| The node's anonymous memory, with 8,000 views | Before a restart | Just after | 6 s after |
|---|--:|--:|--:|
| `406616a7` | 32 MiB | 69 | 67 |
| Now | 33 | 53 | 39 |

After a second restart it is 40, and after a crash 38. A call that claims many ranges at once was not built: programs that are linked already would not make it, and the sharing serves those too.

**Tests.** `tests/views/test_outliving_restarts.py`.

**Cost.** A read range that has come back takes about 0.8 KiB more than it did, which is not charged. One that writes keeps a write state of its own.
