# A fuzzer of valid but costly calls

## The problem

An hour of trials by hand found five ways in which one user of release 0.1 could stop the pool or read
another's bytes. None sent anything malformed, so neither the tests of bad input nor the history checker
could have seen them. A list made in an hour is not complete, so we needed a program that goes on looking,
and that says when the class is closed.

## The design

`python -m tests.hostile` runs a pool of six real nodes, a hostile user, a victim and an operator.
[docs/security.md](../tests/hostile/README.md) lists what it checks.

**Attacks are written by hand, and their sizes are drawn.** One attack, `raw-random`, sends well-formed
calls in random order with extreme numbers. It found nothing in 0.1. Cost needs structure that chance does
not find: 4,096 ranges whose spans all overlap and whose bytes never do, or a chain of threads that each
wait for the one before. So we read the protocol call by call, and asked what each makes a node or the
directory do or hold. The seed then draws the sizes, evenly over orders of magnitude and half the time on a
power of two, because the costliest call that passes a limit is the one that sits on it.

**The raw half is Rust, on the protocol's own types.** The client library keeps to its allowance, reads its
answers and has few calls in flight; an attacker need not. An encoder in Python would have gone stale in
silence: the node would hang up on every attack, and every run would pass. `crates/saltpan-hostile` stops
compiling instead, and a hang-up on valid calls is itself a violation.

**Episodes, not single calls.** An episode runs one to three attacks together for 3 to 12 s, or one attack
on every node, with no quota or one of 1 or 64 MiB. Up to three episodes build on each other's leftovers.
The operator then deletes those while the victim is still timed, since deleting is costly too. Every five
minutes and at the end, the pool restarts with the leftovers in its log. A seed fixes the episodes and every
draw within them. It cannot fix the order in which real processes run, so a replay repeats the load, and not
always the exact failure. It needs the same commit, since a new attack changes the deck.

**A pause is the time from one of the victim's commits to the next,** with the reads between them. Timing
only the end call would have missed a pool in which begins stall.

**A starved machine is shown, and never excused.** Two probes that use no pool wake every 20 ms; one
computes, and one writes a synced page to the same disk. Their lateness is printed beside each pause. We
considered discounting pauses during which they were late, and did not: stand-ins share one disk, so a pool
that lets one user fill the disk's queue makes the probe late as well. On 0.1, with a load average of 60 to 90
on 32 cores, the processor probe was never late during a run's longest pause, and the disk probe by at most
0.31 s during pauses of up to 11.5 s. A light probe gets a core sooner than a busy node does, so the record also
has the longest that any node's thread waited for one.

**Memory is read from `/proc`,** as a node's peak resident set less its code, so the check needs no cgroup and
does not take the node's word. The attackers run outside the nodes' caps. Inside, the kernel would kill
the attacker first, and hide a node that had grown.

## What is not a finding

A user with no quota may fill the pool with data, as on any file system. So without a quota an episode stores
at most 192 MiB in arrays. Metadata, temporaries, connections and calls have no such limit. The attackers'
own threads run at a niceness of 5: how a machine shares its processors between jobs is not the pool's affair.

## What it found in 0.1

Each of the first 45 attacks ran alone for 12 s, and three ran again for longer or on every node.
33 broke a check, and 15 of those killed a node or took it past its budget. The results are in
[bench/results/hostile/release-0.1.txt](../bench/results/hostile/release-0.1.txt).

| Known before | Attack | What it saw |
|---|---|---|
| Overlap checks of all pairs | `write-columns`, `raw-crafted-strides` | Pauses of 7.2 and 11.5 s |
| Many columns of a map in many pieces | `read-columns` | A node killed |
| Attributes and snapshots | `attributes`, `snapshots` | No listing for anyone; the victim's creates refused |
| Temporaries fill flash | `temporaries` on every node | The victim's writes refused, at a quota of 1 MiB |
| Connections; waiters | `many-programs`; `raw-lock-waiters` | A node killed; a pause of 10 s |
| `outcome` fails open | `raw-outcomes` | The victim's transactions aborted, and the operator's too |
| Old private bytes | `old-secrets`, `raw-secrets` | Read |

| New | Attack | What it saw |
|---|---|---|
| Frames that lack their last byte; answers that are never read | `raw-half-frames`, `raw-unread-answers` | A node killed |
| Calls of 16 MiB that will be refused | `raw-large-changes` | A node killed |
| Loads into new slots; borrowed blocks; open transactions; buffers of open stores | `raw-loads`, `raw-borrows`, `raw-open-transactions`, `raw-open-stores` | A node killed |
| Zeros over many strided ranges | `raw-clears` | A node killed |
| Ids that are drawn and dropped | `raw-tickets` | A node lost its lease |
| Long chains for the deadlock search | `raw-deadlock-chains` | No leader for 9 s |
| Messages that have no answer | `raw-chatter` | A pause of 2 s |
| Renames of many arrays; floods of questions and of small commits | `renames`, `raw-queries`, `raw-small-commits` | Pauses of 1.5 to 2.2 s |

## What it found after the first fixes

Work per log entry was by then bounded, and memory and flash were charged to their users. The fuzzer still
broke the pool, nearly always in a queue that was first come, first served and that nobody had thought of as a
resource. The first five rows are `--only ATTACK --seed 14 --seconds 12`, which attacks every node at once, and the others are
from longer runs, all on 32 cores with a load average of 40 to 180. They are single runs, and show the size of a change and no more.

| Attack | Cause | Fix | Longest pause |
|---|---|---|---|
| `raw-deadlock-chains`, `raw-lock-waiters` | A connection between nodes carried 1,024 calls. One user's waiters took them all, so heartbeats queued too, and nodes lost their leases. | Each caller has turns of its own (`net/turns.rs`). A user's waiters count apart from the calls that would release them. | 7.8 and 11.8 s, then 1.2 and 1.1 s |
| The same | A user's window in the log was counted in steps, and held up to 140 ms of work. A transaction waits behind it four times. | The window also shrinks to 15 ms of measured time (`consensus/replica/proposals.rs`). | Then 0.35 and 0.47 s |
| `raw-heirs`, `raw-strided-reads`, `raw-reconnects`, `raw-tiny-stores` | A commit wakes dozens of times, and each time queued behind all of the attacker's runnable calls. | While two users are active, each runs on at most three quarters of the threads (`gateway/threads.rs`). | Up to 1.6 s, then at most 0.85 s |
| `raw-small-commits` | Thousands of one-byte shards in each disk's queue. Tasks that a call spawned also counted as the pool's own. | 64 small extents at a time for each user on a node. A task inherits its caller. | 2.3 s, then 0.79 s |
| `raw-gathers` | 32 calls of 256 strided runs, each run with fetches of its own that were too small to be budgeted. | A budget for each user's scattered reads, and a gather counts as up to five loads. | A node killed, then 0.40 s |
| `raw-clears` | One record of 262,144 pieces. | A transaction is staged in parts from 32,768 pieces on. | 1.4 s |
| Any large delete | An open batch keeps a version of every readable array. Its user was charged for the attacker's deleted arrays, and then could not read. | That is a separate account, which limits only a third open batch. | The victim's calls refused |
| `scattered-writes`, `raw-tiny-stores` | Publishing and compaction both copy entries, and took the directory to 83 MB of its 67. Everyone's commits were held back. | A staged entry is charged twice. In the last quarter of the room, compaction must merge. Users who hold little always have some room. | 2.5 s, and creates refused |
| `raw-crossing-tiles` | Publishing a batch cut the target's tiles with no check of room, after the point at which it could be refused. The directory was at 83 MB and growing when the run ended. | The cuts are tried before publishing begins, and the entries are reserved. A batch whose cuts take over 16 million steps to try is turned down. | The directory overfilled |
| `raw-crossing-tiles`, `tiles` | The leader took up to 450 ms in one heartbeat to plan a compaction of tiles, and 600 ms to apply one. | Planning has a budget and pauses. A remap has a quarter as many entries. Costly entries get a third of the time while another user is active. | 2.5 s, then 0.8 s |

Two of these could have hit a pool with no attacker in it: a job with over a thousand threads waiting on one node,
and a long batch beside a busy neighbour.

Options that we did not take:

- **Limit the calls in the directory's client, and not on the connection.** A call that is given up keeps its
  place on the connection until it is answered, so an attacker would only have had to cancel its calls.
- **Always pause a user whose entries are slow.** That halves the leader's rate for a lone user, so the pause
  applies only while another user is active.
- **Always keep a thread free.** A lone user would lose up to a quarter of a node, or half of one with two threads.
- **Charge an array's owner for what another user's batch keeps.** The attack then works the other way round.

## What it found on machines of eight cores

Eight runs of four minutes (seeds 5000 to 5007), each on a quiet machine of 8 cores, found three more.
The figures after a fix are single runs of `--seed 14` under `taskset` on 8 cores of a machine with a load average of 115 to 136.

**`raw-large-changes` on every node paused commits for 1.05 to 1.29 s.** We expected slow log entries. But neither
probe was late, and the nodes' threads spent three quarters of each pause or more waiting for a core. Turns on a node's threads
share the node's time, and do not bound it: six nodes that read, decode and refuse 16 MiB calls without rest use up their share of
the machine. So while another user is at work, a user's calls of over 32 KiB start at a limited rate, 8 MiB a second on a
stand-in (`gateway/pace.rs`). They wait before they are read, which also stops the sender. The longest pause went from 1.46 to 0.37 s, and the victim
made 2,061 commits instead of 322. A lone user is not paced. A smaller limit on frames would only have made the calls more numerous.

**`raw-loads` beside `raw-array-flood` took a node to 258 MiB of 256.** The user held 140 MiB in slots, which cannot be taken back,
and the directory and the buffers of reads then grew to 119 MiB. Lending 9/16 had left no room for the other limits all to be reached at once.
A small node now lends 3/8 while anyone but an operator is connected, so such users' views get a third less memory. Without a cgroup
the cache also had a floor of an eighth, which now gives way once the node itself takes three quarters. The peak went from 257 to 221 MiB.

**`raw-chatter` was hung up on** for giving back 6.6 million slots, which is too heavy to decode. Such a list is now skipped.

Two later runs of a minute, side by side on that loaded machine (seeds 5000 and 5001, with only these attacks and `raw-many-ranges`), each failed once, with a pause of
1.12 s. Both pauses ended within 40 ms of each other, and both disk probes were 0.9 s late, so the one disk had stalled. We do not know whose writes stalled it.
Their other pauses were at most 0.84 s, and no node passed 218 MiB.

## What is still open

`--only tiles --seed 4 --seconds 40` still paused the victim once for 1.22 s, with several more gaps over 0.9 s, while no
probe was late. So the pool is at fault. The attack writes rows and columns with steps, and the last profile showed commits and
remaps of about 30,000 pieces that took 100 to 200 ms each. We have not confirmed that those are the cause.

**No run has lasted a clean hour.** These had a machine of eight cores each ([raw](../bench/results/hostile/eight-cores.txt)):

| Build | Runs | Clean | The others |
|---|---|--:|---|
| `e99683a` | 8 of 4 minutes | 2 | Pauses, unclear refusals, and a node at 258 MiB |
| `e99683a` | 2 of an hour | 0 | A node went over its memory, after 18 and 20 minutes |
| `1b47628` | 6 of 10 minutes | 4 | Pauses of up to 1.18 s, under crossing tiles and under reconnects |
| `ab2daf1` | 8 of 22 minutes | 4 | The four below |

- Seed 5008: pauses of 1.02 and 1.11 s, under reconnects on every node. [Those are now paced](fairness.md#reconnecting).
- Seed 5011: a node at 274 MiB, under a flood of calls to locate. Those now count among their user's loads (`078c648`). We could not
  make it happen again even before the change, so the cure is not confirmed.
- Seed 5009: the operator's Python program failed on an array whose elements were too large for NumPy. Such elements are now refused.
- Seed 5007: `up` found a directory still locked just after `down`. `down` waited only for the socket's claim, and now waits for the
  process.

Each longer run found something new, so the next will too.

**Seeds 4 and 5008 were run again in full at `4c2493f`, and both failed** ([raw](../bench/results/hostile/known-seeds.txt)), on pauses and no other check. The machine was
overloaded by other work, with a load average of 120 to 256 on 32 cores, and one disk for all of it.

- Seed 4 had three pauses at one moment, of up to 1.09 s. The disk's probe was late for all but 0.16 s of each.
- Seed 5008 had 129, of up to 4.1 s. In 120 the disk's probe was late for most of the pause. We do not know whose writes stalled the disk.
- The other nine, of up to 1.44 s, were in two of its seven episodes with `raw-crossing-tiles`. The disk was not late, and the nodes' threads waited 0.4 to 0.7 s for a core.
  That attack has paused a quiet machine before, so the pool may well be at fault.
- Its two episodes of reconnects on every node, which failed before, had no pause.

**Both then passed at `67a69eb`**, in one run each, on a virtual machine of 8 cores that did nothing else and had no cap from the kernel. The longest pause was 0.57 s with seed 4.
Seed 5008 had 224 episodes, 27 million hostile calls and 369,658 commits of the victim. Its longest pause was 0.69 s, again under `raw-crossing-tiles`, with no probe late: so that one is the pool's own.
The machine and the code both differ from the runs that failed, and this was 22 minutes, not an hour.

Trying a batch's cuts before it is published has a price: it has turned down an ordinary batch on an array of 425 KB.

## Later calls

Revisions, `Written`, `Foresee`, deferred locks, truncations and shared bytes are sent by the attacks that were there: `forbidden`, `random`, `large-changes` and `queries`. So a seed has the same
episodes as before, but those four draw other calls. No attack claims heap, and none stops a node, so none reaches what is kept for a silent one.

## Our wrong guesses

We took the first of these pauses for a search that had escaped its budget, because the profile showed little but
that search. A log of slow entries then showed none over 20 ms. The leader was busy, and nobody could reach it. With tiles
we blamed slow entries again, and the pause that we added for them changed nothing that we could measure. Only timing every
part of the leader's turn showed that the time went into answering heartbeats.

The first victim wrote constant values, which compress to almost nothing. With every node's flash full of
temporaries it still committed, in the last 3 MiB, and the fuzzer passed a bug that we knew was there. It now
writes noise, up to 8 MiB at a time. The first plan also never attacked more than three nodes at once, and
the pool simply placed the victim's shards on the others.
