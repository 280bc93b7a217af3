# Slow nodes, and nodes that cannot be dialled

**Problem.** Every stripe waits for its slowest holder, and at a barrier every rank waits for the slowest stripe. One holder behind
10 Mbit/s made sweeps 25 to 48 times as long, or had commits refused, while `status` said `healthy`. A dead holder cost nothing. Only slow
*disks* were noticed, since a node can time its own. A leader that was stopped for 190 ms in every 200 led for as long as that lasted.

## Telling slow from busy

| Option | Why, or why not |
|---|---|
| Hedge each call after some percentile of its latency | It sends more in a healthy pool by design. On eight nodes a hedged write has no ninth holder, so it means cutting and sending the whole stripe again. Not built. |
| Compare the peers' latencies | In a closed loop the whole queue gathers at a holder that is a tenth slower, so the ratio of latencies says little about the ratio of speeds. Not built. |
| End the node's lease | That turns slowness into a loss, and three slow nodes into lost data. |
| **Let waiting raise a suspicion, and a trial decide** | Chosen. |

A node counts the *time during which any call* to a peer is under way. That cannot grow with the queue. A peer that takes 30% of the time, and four times
the median's, is put on trial: one shard's bytes go to it and back, and at the same moment to another peer. On a crowded machine both are slow.
It fails if it takes 100 ms and eight times as long, twice in a row. The node then gives up its calls to that peer. The code for a failed call does the
rest: reads are rebuilt from parity, and writes go elsewhere, with their two spares. So no new way to confirm a commit was needed.

One finding may be the finder's own fault. The leader asks three more nodes, and names the peer on two findings. The list that carried slow disks now
carries all slow nodes with their cause. A disk is still timed by its own node, since that is where the fact arises. A named node is timed by one peer
at a time, so the cost of trials does not grow with the pool.

- **Clearing is stricter than naming.** An idle link of 100 Mbit/s can look as quick as a busy sound peer, so the quickest echoes are compared too. A node that
  is slow only under load passes every trial, so each relapse keeps it out for longer.
- **A new leader inherits the names** from the heartbeats. A slow leader gives way *because* it is named, and would otherwise be forgiven by that.
- **A slow link is never waited for to save flash**, as a slow disk is in a small pool. The stripes narrow as they do beside a dead node.

## The leader

Raft's timeouts count ticks, which stop with the process, so a stuttering leader saw nothing wrong. I first left it all to the trials: a node whose timers
fire late asks to be timed. In simulation that moves the lead within 5 s at 190 ms in 200. But seed 70000022 stopped the leader for longer at a time. The case has to pass
through that very leader, no second node found it slow, and a sound node's begin failed after 8 s. A leader now also gives way by itself
after 2 s of ticks that each came 250 ms after the last.

## Measured

`bench/slow_node.py --seconds 5`: eight stand-ins and four ranks on four cores of an AMD EPYC VM, whose load from other work was 35 to 80. One run each, so
ratios from 0.7 to 1.3 are noise. Sweeps from 5 s after the fault began, ÷ those before it:

| One holder | Before | Now | Longest sweep now, s |
|---|--:|--:|--:|
| Sound | | 1.05 | 0.3 |
| Cut off | | 1.05 | 1.7 |
| 10 Mbit/s; as the leader | a commit was refused | 1.15; 0.72 | 1.5; 1.7 |
| 100 Mbit/s | 5.8 | 0.99 | 1.5 |
| 400 Mbit/s | | 0.80 | 0.9 |
| Loses 10% of its packets | 4.5 | 1.11 | 1.3 |
| Stopped for 190 ms in 200; as the leader | 3.7 | 0.93; 0.88 | 1.0; 1.9 |
| A disk of 300 ms, two runs | | 1.39, 1.22 | 1.5 |
| **Loses 3% of its packets** | 1.7 | **2.4, not named** | 0.9 |
| **Stopped for 40 ms in 50** | | **2.1, not named** | 0.5 |

With a rank on every node and no fault, nobody was found slow, and trials were 0.05% of the bytes sent.

**Mild faults are missed.** At 3% most lost packets are sent again at once, and a trial is too short to meet one of the rare timeouts. The kernel's count of
retransmissions (`TCP_INFO`) would show them; that was not tried. A process that runs a fifth of the time, in short turns, was timed three times and passed.

## A node that cannot be dialled

Heartbeats go out on the node's own connections, so it stayed `up` and was never repaired.

- **A call back over the usual links is not enough.** A firewall that starts later keeps established connections, and the check itself would keep them open. So the witness makes a new one.
- **The node asks, and a neighbour dials.** If the leader dialled everyone, 2,500 nodes would cost it 1,250 handshakes a second. And it is the node that must know, for `ping`.
- **It asks the leader to end its lease**, in a heartbeat. Stopping the heartbeats would have needed a second way to learn that an incarnation is over.
- **A witness must be able to dial somebody.** Otherwise an outage of DNS would take down a pool whose connections all work.
