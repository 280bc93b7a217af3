# How is a record from separate machines ordered?

**Problem.** Ten minutes on eight machines gave one violation of *Visible*, by 1 ms. Each machine stamped its own events, and the checker allowed
for a skew that the operator guessed. So nobody could tell a stale read from a clock that was off by more than the guess. The guess also hid any
true violation that was shorter than it: 0.1 s in the documented command, and always in the ledger's check, even on one machine.

| Option | For | Against |
|---|---|---|
| A larger allowance | No work. | Hides more. A stale begin lasts about a heartbeat. |
| Recorders ping each other, and the checker follows the messages | No central part. | Orders only events that are a ping apart. To resolve 1 ms, eight machines would log about 100,000 pings a second. |
| A ticket from one counter beside each local time, with bounds for events that got none | Goes on if the counter is cut off. | Five checks compare times, and each would need two kinds. Designed, and not built. |
| **Every reading of the time is a question to one timekeeper** | Exact: a reading lies between the code before it and the code after it. No check changes, and `--skew` goes. | A round trip for each event. The timekeeper must be out of the faults' reach. |

A lost or late answer makes a client wait 20 ms and ask again. That can only lengthen a stall on record, never hide one. An answer names its
question, so a late one cannot pass for a newer reading. Each client's record names its clock, and `check` refuses a record that has several.

**Tested** with three processes whose clocks are 1 ms ahead and an hour behind (`tests/faults/test_history_clocks.py`). It has not yet run on separate
machines, and it cannot settle the old run, whose record was by eight clocks.
