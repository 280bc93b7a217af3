//! Slow-leader detection.
//!
//! A leader whose own flash or own link is slow makes every commit slow, yet Raft keeps it for as
//! long as its heartbeats get through. So it watches itself, and gives way. It also does when its
//! peers have found it slow, as they do if it stutters.

use std::time::Duration;

use saltpan_proto::{NodeId, VOTERS};

use crate::replica::context::Context;
use crate::replica::hand_over::HandOver;
use crate::replica::raft_node::RaftNode;
use crate::replica::transport::Transport;
use crate::voter_set::{VoterSet, raft_id};

/// Its flash is late while it has lacked an entry for this long that a quorum of the others has synced.
const LATE_FLASH_TICKS: u64 = 4;
/// By how much the time that it is late may outgrow the time that it is not.
const MAX_LATENESS_TICKS: u64 = 12;
/// Its flash has stalled once it has lacked one such entry for this long. Any successor is then a cure.
const STALLED_FLASH_TICKS: u64 = 20;
/// A write lags if it takes this long, and this many times as long as the others take to commit it.
const LAGGING_WRITE: Duration = Duration::from_millis(40);
const SLOWDOWN: u32 = 4;
/// By how much lagging writes may hold commits up in all. Each write that does not lag halves the sum.
const MAX_TOTAL_LAG: Duration = Duration::from_millis(1500);
/// A round of confirmation touches no flash, so one that takes longer was held up on the way.
const SLOW_ROUND_TICKS: u64 = 6;
/// How long all rounds may be slow.
const MAX_SLOW_LINK_TICKS: u64 = 30;
/// A process that is stopped for this long at a time may not get to hear of its peers' findings. It
/// gives way by itself after this many such stops in a row, if they have lasted this long in all.
const LONG_STOP: Duration = Duration::from_millis(250);
const MIN_STOPS: u32 = 3;
const MAX_STOPPED: Duration = Duration::from_secs(2);
/// An idle leader times a round this often.
const ROUND_EVERY_TICKS: u64 = 10;
/// A hand-over needs the link that may be at fault. After this long the leader just steps down.
const HAND_OVER_TICKS: u64 = 10;
/// If all are equally slow, a new leader is no cure. So a node that has never seen a quick round
/// in this leadership, that only its peers find slow, or whose successors have all just led, gives way
/// only this often, unless its flash has stalled.
const RESPITE_TICKS: u64 = 600;

/// Why a leader should give way.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Complaint {
    SlowLink,
    SlowFlash,
    Named,
    Stops,
}

impl Complaint {
    fn describe(self) -> &'static str {
        match self {
            Self::SlowLink => "its messages are slow",
            Self::SlowFlash => "its flash is slower than the other voters'",
            Self::Stops => "its process keeps stopping",
            Self::Named => "its peers find that it answers slowly",
        }
    }
}

/// Adds up short delays by the leader's flash. It applies nothing before its own sync, so a job that
/// makes many changes in a row pays for each.
#[derive(Default)]
pub(super) struct FlashLag {
    timed: Option<TimedEntry>,
    last_index: u64,
    total: Duration,
}

struct TimedEntry {
    index: u64,
    logged_at: Duration,
    committed_at: Option<Duration>,
}

impl FlashLag {
    /// Takes the end of the log, and how far it is committed and on this node's flash, at every turn.
    pub fn handle_turn(&mut self, now: Duration, last: u64, committed: u64, persisted: u64) {
        if let Some(timed) = self.timed.as_mut().filter(|timed| timed.index <= committed) {
            timed.committed_at.get_or_insert(now);
        }
        if let Some(timed) = self.timed.take_if(|timed| timed.index <= persisted) {
            let own = now - timed.logged_at;
            let others = timed.committed_at.unwrap_or(now) - timed.logged_at;
            let lags = own >= LAGGING_WRITE.max(others * SLOWDOWN);
            self.total = if lags { self.total + (own - others) } else { self.total / 2 };
        }
        if std::mem::replace(&mut self.last_index, last) < last && self.timed.is_none() {
            self.timed = Some(TimedEntry { index: last, logged_at: now, committed_at: None });
        }
    }
}

/// An unbroken run of ticks that came long after the one before. A single pause, or a jump of the
/// clock, is a run of one.
#[derive(Default)]
struct Stops {
    ticked_at: Option<Duration>,
    count: u32,
    total: Duration,
}

impl Stops {
    /// Says whether the run has become too long.
    fn handle_tick(&mut self, now: Duration) -> bool {
        let gap = now.saturating_sub(self.ticked_at.replace(now).unwrap_or(now));
        (self.count, self.total) =
            if gap >= LONG_STOP { (self.count + 1, self.total + gap) } else { Default::default() };
        self.count >= MIN_STOPS && self.total >= MAX_STOPPED
    }
}

/// What one leadership has seen of itself.
#[derive(Default)]
pub(super) struct SlowLeaderDetector {
    /// A committed entry that is not on its flash, and since when.
    awaited: Option<(u64, u64)>,
    lateness_ticks: u64,
    pub flash_lag: FlashLag,
    round_began: Option<u64>,
    last_round_ended: u64,
    /// When the first of an unbroken run of slow rounds began.
    slow_since: Option<u64>,
    /// The time spent in slow rounds, less half the time between them, and when the last one ended.
    slow_round_ticks: u64,
    last_slow_round_ended: u64,
    has_been_quick: bool,
    stops: Stops,
    first_tick: Option<u64>,
    giving_way_since: Option<u64>,
}

impl SlowLeaderDetector {
    pub fn is_confirming(&self) -> bool {
        self.round_began.is_some()
    }

    pub fn wants_round(&self, now: u64) -> bool {
        let pause = if self.recent_slow_ticks(now) > 0 { 1 } else { ROUND_EVERY_TICKS };
        self.slow_since.is_some() || now >= self.last_round_ended + pause
    }

    fn recent_slow_ticks(&self, now: u64) -> u64 {
        self.slow_round_ticks.saturating_sub((now - self.last_slow_round_ended) / 2)
    }

    pub fn handle_round_began(&mut self, now: u64) {
        self.round_began = Some(now);
    }

    pub fn handle_round_ended(&mut self, now: u64) {
        let began = self.round_began.take().unwrap_or(now);
        self.slow_since =
            (now - began > SLOW_ROUND_TICKS).then(|| self.slow_since.unwrap_or(began));
        self.has_been_quick |= self.slow_since.is_none();
        self.last_round_ended = now;
        if self.slow_since.is_some() {
            self.slow_round_ticks = self.recent_slow_ticks(began) + (now - began);
            self.last_slow_round_ended = now;
        }
    }

    fn has_flash_stalled(&self, now: u64) -> bool {
        self.awaited.is_some_and(|(_, since)| now - since > STALLED_FLASH_TICKS)
    }

    fn complaint(&mut self, now: u64, committed: u64, persisted: u64) -> Option<Complaint> {
        let awaited = self.awaited.filter(|&(index, _)| index > persisted);
        self.awaited = awaited.or((committed > persisted).then_some((committed, now)));
        let is_late = self.awaited.is_some_and(|(_, since)| now - since > LATE_FLASH_TICKS);
        self.lateness_ticks =
            self.lateness_ticks.saturating_add_signed(if is_late { 1 } else { -1 });
        if self.lateness_ticks > MAX_LATENESS_TICKS || self.flash_lag.total > MAX_TOTAL_LAG {
            return Some(Complaint::SlowFlash);
        }
        let slow_since = self.slow_since.or(self.round_began);
        slow_since.filter(|since| now - since > MAX_SLOW_LINK_TICKS).map(|_| Complaint::SlowLink)
    }

    /// Hands the lead over if this node is slow. A node `is_named` if its peers have found it so.
    pub fn tick(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        (voter_set, is_named): (&VoterSet, &dyn Fn(NodeId) -> bool),
        transport: &Transport,
        hand_over: &mut HandOver,
    ) {
        let now = cx.ticks;
        if let Some(since) = self.giving_way_since {
            if now - since > HAND_OVER_TICKS {
                raft.step_down();
            }
            return;
        }
        // A round waits only for the quickest followers, but a caller's link may be any. When more of
        // theirs falter than the pool may lose nodes, the fault is at this end.
        let settled_at = *self.first_tick.get_or_insert(now) + 2 * SLOW_ROUND_TICKS;
        let faltered =
            transport.resumed_since(now.saturating_sub(MAX_SLOW_LINK_TICKS).max(settled_at));
        let complaint = self.complaint(now, raft.committed(), raft.persisted());
        let is_rested = self.has_flash_stalled(now)
            || hand_over.gave_way_at.is_none_or(|then| now - then > RESPITE_TICKS);
        let is_fitful = faltered > VOTERS / 2 || self.recent_slow_ticks(now) > MAX_SLOW_LINK_TICKS;
        let complaint = complaint.or((is_rested && is_fitful).then_some(Complaint::SlowLink));
        let keeps_stopping = self.stops.handle_tick(cx.now());
        let complaint = complaint.or((is_rested && keeps_stopping).then_some(Complaint::Stops));
        let complaint = complaint.filter(|_| self.has_been_quick || is_rested);
        let Some(why) =
            complaint.or((is_rested && is_named(cx.node())).then_some(Complaint::Named))
        else {
            return;
        };
        let mut successors = raft.successors(voter_set);
        let is_untried =
            |node| hand_over.led_at.get(&node).is_none_or(|then| now - then > RESPITE_TICKS);
        successors.sort_by_key(|&node| (!is_named(node), is_untried(node)));
        if let Some(&successor) = successors.last()
            && (why != Complaint::Named || !is_named(successor))
            && (is_rested || is_untried(successor))
        {
            tracing::warn!(node = %cx.node(), "the leader gives way, because {}", why.describe());
            (self.giving_way_since, hand_over.gave_way_at) = (Some(now), Some(now));
            raft.raw.transfer_leader(raft_id(successor));
            if why != Complaint::SlowFlash {
                hand_over.start(raft, successors);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flash_that_is_late_again_and_again_is_slow_and_flash_that_is_just_behind_is_not() {
        let complains = |write_ticks: u64| {
            let mut detector = SlowLeaderDetector::default();
            (0..40).any(|now| {
                let persisted = now / write_ticks;
                detector.complaint(now, persisted + 1, persisted).is_some()
            })
        };
        assert!(complains(14) && !complains(8));
    }
}
