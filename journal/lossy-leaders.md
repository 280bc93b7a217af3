# The last stalls of over 3 s

**Problem.** In about one simulated run in a hundred, a sound node could not commit for over 3 s ([failover](failover.md)). The worst known
seed, 541, no longer stalled: any change to the code deals a seed new timings. So the simulation now names its eight worst seeds and logs each
run's longest stall, and we read the logs of twenty. Nearly all had a leader that was impaired but alive.

| Cause | Cure |
|---|---|
| A leader with a lossy link told one successor to stand. It judged the logs by answers that were stale, so the successor often lost, and all waited for a timeout. | A voter that refuses its vote to a shorter log stands soon itself. |
| A deaf leader's successor could be dead. | It urges each voter in turn, 200 ms apart. |
| The leader timed rounds of heartbeats, which wait only for the two quickest followers. With one packet in ten held up, some round was always quick, while each caller's own link kept stalling. | It also gives way when three followers have each been silent for 300 ms and come back, within 1.5 s. Two may be at fault themselves; three may not. |
| Raft applies only what the leader's own flash has. Writes of 0.7 s each stayed under the limit of 0.8 s, and a commit needs several. | Lateness adds up from one write to the next. |

| Each seed's longest stall, over seeds 800 to 1,399 | Slowest 1% | Worst | Over 3 s |
|---|--:|--:|--:|
| Before | 3.03 s | 4.01 s | 7 |
| With the first two cures | 2.97 s | 4.01 s | 5 |
| Those, and a round counted as slow from 150 ms instead of 300: not kept | 2.97 s | 3.47 s | 5 |
| The first three | 2.57 s | 3.01 s | 1 |
| All four | 2.51 s | 2.80 s | 0 |

We first took the threshold for the trouble. It was the wrong thing that was being timed.

**The cost.** On an overloaded pool three followers can falter through no fault of the leader. It then hands over for nothing, which takes about a
tenth of a second, so each node does that at most every 30 s.

**What is left** is mostly two faults in a row: an election of 1.1 s, and then a small write whose holders are the two silent nodes, which are
replaced after 0.5 and 1 s.

## `OutcomeUnknown` from an assignment is right

Within 250 ms of the loss of the quorum, `a[i] = x` can raise `OutcomeUnknown` where a begin would have raised `Unavailable`. Its one entry has then
been sent to a leader that may have logged it, and that entry commits if this leader's log wins the next election. `Unavailable` promises that nothing
changed, so it would be false. An ordinary write that began just before the loss ends in the same way. Nothing was changed.
