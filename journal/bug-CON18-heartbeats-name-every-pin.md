# CON18: idle views held up everyone's commits

**How it showed.** Five nodes with 270,000 idle ranges each stalled commits for 0.6 s at 250 Mbit/s, and for 9 s at 80.

**Cause.** Every heartbeat named every pin, and all of them cross the leader's link.

**Fix** (`pin_reports.rs`, `leases.rs`). A heartbeat names the pins that have come or gone since the last one that was answered, or that named them all. A change is named until an answer comes, even if it has
been undone, so the result is the same whichever of the heartbeats between arrived. A leader that lacks the starting point renews the lease, takes nothing else for a report, and asks for all pins.
It collects by that node's last whole report, or not at all. A begin on an old version waits for an answer that says that the pins are known.

Holding back the horizon instead would let one user keep everyone's old versions without paying. A bound on pins would refuse ordinary work.

**Cost.** Heartbeats and their answers have changed, within the nodes' protocol 5. A node keeps a second copy of its pins. A new leader starts to collect one heartbeat later, about 30 ms, and is still sent every pin once.
The leader still keeps every pin in memory, and looks through them for garbage: with more than 200,000, every 2 s.

**Tests.** `idle_views_hold_up_no_call_to_the_directory`, `changes_to_pins_count_only_if_the_leader_has_what_they_start_from`, `a_change_is_named_until_it_is_answered_even_if_it_is_undone`, and the simulation.
