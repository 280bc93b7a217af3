# CON18: idle views held up everyone's commits

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Five nodes with 270,000 idle ranges each stalled commits for 0.6 s at 250 Mbit/s, and for 9 s at 80.

**Cause.** Every heartbeat named every pin, and all of them cross the leader's link.

**Fix** (`pin_reports.rs`, `leases.rs`). A heartbeat names the pins that have come or gone since the last one that was answered, or that named them all. A change is named until an answer comes, even if it has
been undone, so the result is the same whichever of the heartbeats between arrived. A leader that lacks the starting point renews the lease, takes nothing else for a report, and asks for all pins.
It collects by that node's last whole report, or not at all. A begin on an old version waits for an answer that says that the pins are known.

A heartbeat that names every pin may take over a second, and be overtaken through a relay. If the next one started from it, the leader would ask again, for ever. So one that was asked for leaves the starting point alone.

Holding back the horizon instead would let one user keep everyone's old versions without paying. A bound on pins would refuse ordinary work.

**Cost.** Heartbeats and their answers have changed, within the nodes' protocol 5. A node keeps a second copy of its pins. A new leader starts to collect one heartbeat later, about 30 ms, and is still sent every pin: once, and again for each second that this takes.
The leader still keeps every pin in memory, and looks through them for garbage: with more than 200,000, every 2 s.

**Tests.** `idle_views_hold_up_no_call_to_the_directory`, `a_new_leader_stops_asking_for_pins_that_are_slow_to_arrive`, `a_report_gives_every_pin_from_any_heartbeat_that_a_leader_may_start_from`,
`changes_to_pins_count_only_if_the_leader_has_what_they_start_from`, `a_change_is_named_until_it_is_answered_even_if_it_is_undone`, and the simulation.
