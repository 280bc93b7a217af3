# How does a node begin all its ranks' reads and updates with one question?

**The problem.** On 512 nodes, most of 65,536 ranks waited over 8 s to begin reading a step back. A read's begin cost the leader 15 to 18 µs for each rank and variable, 78% of it to decode a mosaic and find one tile.
An update sent a message for each rank. All of that ran on the thread that applies commits.

## Options

| Option | Verdict |
|---|---|
| A copy of the map on every node; replicas for each rack; several Raft groups | Weighed on paper only. Each sends every commit to many more machines, or makes a step a commit across groups. |
| A list of boxes in one question | The directory would still search once for each rank. |
| **One question for the boxes' hull** | Chosen. It is an ordinary begin, so the directory has no new rule. |
| Query threads on the leader | They need a directory that can be read while it changes. A frozen copy has no indexes, and a lock would stop the thread that applies. |
| **A follower answers, at the leader's read index** | Chosen for questions that stand for 32 ranges or more. It takes one more round trip, so small begins still go to the leader. |
| **Mosaics sent as they are stored** | Chosen, unless one lies in over 16 series: the page would bring all their descriptors. |

A hull may be at most 16 times its members together, so ranks that lie far apart ask for themselves. If a hull fails, has unchecked losses or is too large for a boxed page, each member asks again alone.
So no error is ever worked out on the node, and a loss fails only those who read it. Updates use the same queue, by the version of their grant.

## Each change by itself

One quiet machine of 32 cores, single runs, with temporary switches. Seconds of the leader's thread, and in brackets of the clock.

| The replay: 65,536 × 10 from 512 nodes, which always sends hulls | Begin, with updates and halos | Read-back |
|---|--:|--:|
| The leader answers, and decodes mosaics | 0.80 (0.84) | 0.71 (0.72) |
| It sends them encoded | 0.24 (0.28) | 0.11 (0.12) |
| Followers answer | 0.13 (0.22) | 0.01 (0.06) |

| `bench/ranks.py --grid 128x128 --side 4 --nodes 32 --memory 8GiB --voters --steps uu`: 16,384 real ranks | Begin and end | Read-back |
|---|--:|--:|
| With none of these changes, nor those of [lattices](lattices.md) but the log's encoding | stopped after 32 s | 11.5 (20.6) |
| All but hulls, and so with no followers | 1.78 (2.31) | 0.70 (4.34); 1.25 in the first step |
| All | 0.42 (0.70) | 0.33 (1.95) |

On a machine with a load of 130, 8,192 ranks against the commit before: the second step's begins took the leader 3.36 s, and now 0.14. The read-backs took it 4.1 and 3.8 s, and now 0.5 and 1.9.
That 1.9 came while compaction was rewriting the tiles, which at 1 KiB are fragments.

## The aim is met only in the replay

The aim was 0.5 s of the leader for a step of 65,536 × 10 and its read-back, from 12 to 14 s without updates. The replay takes 0.48 s. With real ranks (`--grid 256x256 --steps uuU`) it took **3.0 to 3.4 s**:
1.5 to 1.8 to begin and end, and 1.5 to 1.6 during a read-back of 8.5 s. All 32 cores were busy, and another user committed 20 times a second. We did not profile that run. In smaller ones,
a node asked about four times for each wave of 128 readers, a third of those questions went to the leader, and compaction ran.

## The invariants, and the bugs planted against them

| What must hold | Planted | Found by |
|---|---|---|
| A begin never joins a question that was sent | `LateBegin` | The simulation, seed 6,900,021 |
| Its read index is confirmed after its call | `NoReadIndex` | Seed 6,900,009 |
| Permissions and leases are checked at that index | `NoReadIndex` | `engine::a_follower_checks_permissions_at_the_read_index`. The simulation has one user, and no test plants a bug in the lease's check alone. |
| Answers wait for the fourth record | `NoFourthRecord` | `consensus::a_follower_with_the_read_index_still_waits_for_the_fourth_record`. It was not tried in the simulation. |
| A loss fails only the ranks that read it | `SharedLoss` | Seed 6,900,008. The checker now demands that a begin's lost bytes lie in its own ranges. |
| Outcomes are each rank's own | `SharedOutcome` | Seed 6,900,017 |
| The low watermark holds until each rank has its pin | None new | Each rank still takes its own, and its own pin. |

The first bug that we planted against outcomes freed a neighbour's locks. The simulation did not find it, since it allows any commit to be refused.

## Lookups: no gain

A lookup is a call to the node, and its profile is flat: about 30% is the two wake-ups, and no function of ours is over 2%. The client sent a call before it stopped its background thread from watching the socket,
so a quick answer woke both. The other order gave 180,400 lookups a second against 180,000, beside 2,900 commits, and was taken back.
A ring in shared memory saves the wake-ups only if both sides spin, which 112 readers on 32 cores cannot. It was not built. KN22 and DIR31 stay open.
On that machine a read's begin and end took 0.49 ms from C, and an assignment 2.0 ms. Their floors there were 0.18 and 0.33 ms, which are above the aims of 0.1 and near that of 0.4.
