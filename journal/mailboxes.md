# How does a program make a million lookups a second?

**The problem (KN22).** A lookup is a checked read of 16 bytes at a Zipf key, in an open transaction. 112 readers on 16 nodes and 32 cores made 180,000 a second; the brief asks for 500,000.
The map was already cached on the node, so all of the cost was the call: five system calls in the program, four in the node, two wake-ups, a task, and a workspace slot with its accounting.

## Options

| Option | Verdict |
|---|---|
| A cache of bytes or holes in the program | With Zipf keys nearly every lookup would be a `memcpy` that no map sees. That counts something else, and views do it already. Not built. |
| Fewer system calls on the socket | Done for small reads: the bytes come in the answer, with no slot and no `mincore`. The wake-ups stay. |
| A ring with futexes | Each lookup would still sleep once and be woken once. Not built. |
| A ring in which both sides spin | [Turned down before](one-begin-for-a-node.md), since 112 readers cannot spin on 32 cores. |
| **A mailbox in which both sides yield** | Chosen. A yield takes a thread off its core without a wake-up, so it works with more threads than cores. |

The mailbox is only ever a shortcut. The node answers from memory or says *missed*, and sends no question to the directory for it. A program whose answer is late withdraws it and makes the call.
So pauses, restarts, Ctrl-C and fairness between users needed no new rule.

**Yielding can lose.** Beside a thread that computes, a yield gives away a whole time slice, where a sleeper would have been woken at once. So each connection keeps a ledger: a hit earns the usual time of a call,
every post costs the time that it took, and the mailbox is used only in credit. Each call earns a 32nd of its time, which pays for trying again. A unit test shows a loss of under 4% when posts take 3 ms. That case was not timed on a real machine.

**Whose pages.** The first design used a workspace slot. But a program can punch holes there, and a node that polls would then allocate pages for it without end. The mailbox is a file of its own, which the program must fill,
and which the node seals against holes before its first look. That costs each connection a third descriptor.

## Figures

`saltpan bench directory --nodes 16 --memory 4GiB --seconds 2 --entries 5000 --commit-pause-ms 0 --dir /dev/shm` on a quiet machine of 32 cores, single runs. One client of each node commits as fast as it can.

| | Lookups a second | Median; slowest 1% | Commits a second beside them |
|---|--:|--:|--:|
| Before | 180,000 | | 2,900 |
| **With mailboxes** | **1,199,000** | 0.015; 1.7 ms | 3,050 |
| … with `--clients 3` | 804,000 | 0.005; 0.8 ms | 3,750 |

The slowest 1% wait for a watcher that is off its core. Fifteen of the benchmark's sixteen lookups are of unwritten bytes: they need the map, and no cache.

A second session had a host that kept the machine's cores waiting about as long as they ran. Single runs of the same command:

| | Lookups a second | Commits a second beside them |
|---|--:|--:|
| With mailboxes | 139,000 | 840 |
| Without, but with the bytes in the answer | 90,000 | 630 |
| With mailboxes, `--nodes 32 --clients 4` | 104,000 | 920 |
| With mailboxes, `--stripes 100000 --set shard_size=4KiB`: 2.4 GB of written bytes, mostly not yet cached | 13,000 | 310 |

So the mailbox gains far less where a watcher's core is taken away. KN22's own test, with nodes of 1 GiB, ran only in that session and failed. **KN22 therefore stays open.**
The aim of 6,500 commits beside the lookups is missed: 16 committers that each wait 5 ms cannot make them, and more were tried only on that host. The switches are on the branch `directory-ablation-2`.

## Small calls: no gain

A read's begin and end took 0.55 ms from C in the same session, and an assignment 2.0 to 2.1 ms. Nothing here touches them. Bare processes took 0.17 to 0.21 and 0.33 ms for the same messages,
so the aim of 0.1 ms for a read is below that machine's floor. A read's end already has no reply. A begin has to cross the network, and in the mailbox it would save at most the call to the node: 0.04 to 0.06 ms.
Keeping a worker polling its sockets would save more wake-ups, but tokio lets a sleeping worker hold the poller, so a spinning task does not get the events. That was read, and not tried.

DIR31 stays open. Its reads are mostly first reads of compressed frames, which go to a holder.
