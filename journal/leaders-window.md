# A caller's window grows with the round trip

**Problem.** The record checker's seed 4801 broke two promises on four crowded cores. Three small updates on unharmed nodes took 11 to 12 s, and a cycle of locks ended in `Unavailable` after 35 s, and not in `Deadlock`.

**What the record shows.** For 20 s the log grew by about 15 entries a second. Each of root's commands took 5 to 8 s, and a read about one. Eleven begins failed because the leader did not answer in time.
The stall began just after a held node was killed, so the hold was the first suspect. That was a wrong guess: a barrier's 32 commands and a lock of 5,000 ranges came in the same two seconds.

**Cause.** Each caller may have [15 ms of work](fairness.md) logged and not yet applied. That is a window, so a caller gets 15 ms of the leader *for each round trip* to the voters.
The same faults on two crowded cores, with a log line for each entry, gave:

| In the worst ten seconds | |
|---|--:|
| From logging an entry to applying it | 0.25 to 0.5 s |
| Root's window | 37,000 to 75,000 steps: 15 to 30 small commands, or one large |
| Entries a second | 12 to 30 |
| Share of the time in which the leader applied entries | 10% |

A command that is larger than the window waits until it is empty, and then goes alone. So each costs its user's whole queue two round trips. That run's slowest update took 5.6 s; it did not repeat the 12 s.

| Option | Verdict |
|---|---|
| Count processor time, and not the clock's | It helps on a crowded machine, but not with slow disks or distant voters. |
| A larger fixed window | Every user of a quick pool would wait longer behind a flood. |
| The window is the round trip, from 15 to 500 ms | Chosen. Others already wait one round trip, so each flooding user adds at most as much again. |

The round trip leaves out the time in which entries are applied. Otherwise two busy callers would lengthen each other's windows without end.
With entries of 1 ms and a round trip of 300 ms, a caller now gets 300 entries in each, against 15 (`a_window_is_as_long_as_a_slow_round_trip_and_grows_no_further`).

**The cycle.** Setting it up takes six commands of root, one after another, and its first waiter gives up after 30 s, or after 8 s without an answer. At 5 to 8 s a command, that waiter was probably gone before the cycle closed.
Detection reads only the replicated locks, and has no timer.
The record has no times for the steps, so this is not proven. `tests/faults/test_deadlock_across_leaders.py` closes the same cycle after a change of leader, and gets `Deadlock`.

**What remains.** With the change, on two cores that were so crowded that a bare `fdatasync` stalled for seconds, the leader's queue stayed short but round trips passed half a second. The slowest update took 8.9 s.
The original command, on four crowded cores, then broke no promise. Its slowest update took 8.1 s, in a run with a hung disk.
