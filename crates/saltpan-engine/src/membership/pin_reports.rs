//! Which pins a heartbeat names: those that have changed, so that idle views cost no traffic.
//!
//! A heartbeat without an answer may or may not have arrived. So a change is named again until one
//! is answered, and the result is the same whichever of them the leader had.

use std::collections::BTreeSet;

use saltpan_proto::directory::{Pin, PinReport};

/// Made anew for each incarnation.
#[derive(Default)]
pub(super) struct PinReports {
    /// As of the last heartbeat.
    pins: BTreeSet<(Pin, u32)>,
    /// The last heartbeat whose pins the leader had, or that named them all of its own accord.
    since: Option<u64>,
    /// What has come or gone in any heartbeat after that one.
    changed: BTreeSet<(Pin, u32)>,
    /// The leader has asked for every pin. That leaves `since` alone: a long heartbeat may be
    /// overtaken, and the changes must then fit whichever of them arrives.
    is_asked_for_all: bool,
}

impl PinReports {
    /// What to say in the heartbeat `sequence`, at which the node has `pins`.
    pub fn next(&mut self, sequence: u64, pins: Vec<(Pin, u32)>) -> PinReport {
        let before = std::mem::replace(&mut self.pins, pins.iter().copied().collect());
        self.changed.extend(before.symmetric_difference(&self.pins));
        let starts_afresh = self.since.is_none() || pins.len() <= self.changed.len();
        if starts_afresh {
            self.start_from(sequence);
        }
        if std::mem::take(&mut self.is_asked_for_all) || starts_afresh {
            return PinReport { since: None, held: pins, dropped: Vec::new() };
        }
        let (held, dropped) = self.changed.iter().partition(|pin| self.pins.contains(pin));
        PinReport { since: self.since, held, dropped }
    }

    /// Takes in the answer to the last heartbeat.
    pub fn handle_answer(&mut self, sequence: u64, knows_pins: bool) {
        self.is_asked_for_all = !knows_pins;
        if knows_pins {
            self.start_from(sequence);
        }
    }

    fn start_from(&mut self, sequence: u64) {
        self.since = Some(sequence);
        self.changed.clear();
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use saltpan_proto::{ArrayId, Version};

    use super::*;

    fn pins(arrays: &[u64]) -> Vec<(Pin, u32)> {
        let pin = |&array| (Pin { array: ArrayId(array), version: Version(1), uid: 0 }, 42);
        arrays.iter().map(pin).collect()
    }

    fn report(since: Option<u64>, held: &[u64], dropped: &[u64]) -> PinReport {
        PinReport { since, held: pins(held), dropped: pins(dropped) }
    }

    #[test]
    fn a_change_is_named_until_it_is_answered_even_if_it_is_undone() {
        let mut reports = PinReports::default();
        assert_eq!(reports.next(1, pins(&[1, 2, 3])), report(None, &[1, 2, 3], &[]));
        assert_eq!(reports.next(2, pins(&[1, 2, 4])), report(Some(1), &[4], &[3]));
        assert_eq!(reports.next(3, pins(&[1, 2, 3])), report(Some(1), &[3], &[4]));
        reports.handle_answer(3, true);
        assert_eq!(reports.next(4, pins(&[1, 2, 3])), report(Some(3), &[], &[]));
        reports.handle_answer(4, false);
        assert_eq!(reports.next(5, pins(&[1, 2, 3])), report(None, &[1, 2, 3], &[]));
    }

    proptest! {
        /// Which heartbeats a leader has had is unknown, whatever the answers were.
        #[test]
        fn a_report_gives_every_pin_from_any_heartbeat_that_a_leader_may_start_from(
            beats in vec((vec(0..12u64, 0..4), any::<Option<bool>>()), 1..60),
        ) {
            let mut reports = PinReports::default();
            let (mut now, mut history) = (BTreeSet::from_iter(pins(&[0, 1, 2, 3, 4])), Vec::new());
            for (sequence, (flipped, answer)) in (0..).zip(beats) {
                now = &now ^ &BTreeSet::from_iter(pins(&flipped));
                history.push(now.clone());
                let report = reports.next(sequence, Vec::from_iter(now.clone()));
                let [held, dropped] = [report.held, report.dropped].map(BTreeSet::from_iter);
                let nothing = [BTreeSet::new()];
                for start in report.since.map_or(&nothing[..], |it| &history[it as usize..]) {
                    prop_assert_eq!(&(&(start - &dropped) | &held), &now);
                }
                if let Some(knows_pins) = answer {
                    reports.handle_answer(sequence, knows_pins);
                }
            }
        }
    }
}
