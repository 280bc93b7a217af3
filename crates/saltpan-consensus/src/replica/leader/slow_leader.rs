//! Slow-leader detection.
//!
//! A leader whose own flash or own link is slow makes every commit slow, yet Raft keeps it for as
//! long as its heartbeats get through. So it watches itself, and gives way.

use crate::replica::context::Context;
use crate::replica::raft_node::RaftNode;
use crate::replica::transport::Transport;
use crate::voter_set::{VoterSet, raft_id};

/// How long its flash may lack an entry that a quorum of the others has synced.
const MAX_FLASH_LAG_TICKS: u64 = 16;
/// A round of confirmation touches no flash, so one that takes longer was held up on the way.
const SLOW_ROUND_TICKS: u64 = 6;
/// How long all rounds may be slow.
const MAX_SLOW_LINK_TICKS: u64 = 30;
/// An idle leader times a round this often.
const ROUND_EVERY_TICKS: u64 = 10;
/// A hand-over needs the link that may be at fault. After this long the leader just steps down.
const HAND_OVER_TICKS: u64 = 10;
/// If all are equally slow, a new leader is no cure. So a node that has never seen a quick round
/// in this leadership gives way only this often.
const RESPITE_TICKS: u64 = 600;
const SLOW_LINK: &str = "its messages are slow";

/// What one leadership has seen of itself.
#[derive(Default)]
pub(super) struct SlowLeaderDetector {
    /// A committed entry that is not on its flash, and since when.
    awaited: Option<(u64, u64)>,
    round_began: Option<u64>,
    last_round_ended: u64,
    /// When the first of an unbroken run of slow rounds began.
    slow_since: Option<u64>,
    has_been_quick: bool,
    giving_way_since: Option<u64>,
}

impl SlowLeaderDetector {
    pub fn is_confirming(&self) -> bool {
        self.round_began.is_some()
    }

    pub fn wants_round(&self, now: u64) -> bool {
        self.slow_since.is_some() || now >= self.last_round_ended + ROUND_EVERY_TICKS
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
    }

    fn complaint(&mut self, now: u64, committed: u64, persisted: u64) -> Option<&'static str> {
        let awaited = self.awaited.filter(|&(index, _)| index > persisted);
        self.awaited = awaited.or((committed > persisted).then_some((committed, now)));
        if self.awaited.is_some_and(|(_, since)| now - since > MAX_FLASH_LAG_TICKS) {
            return Some("its flash is slower than the other voters'");
        }
        let slow_since = self.slow_since.or(self.round_began);
        slow_since.filter(|since| now - since > MAX_SLOW_LINK_TICKS).map(|_| SLOW_LINK)
    }

    /// Hands the lead over if this node is slow. `gave_way_at` is the tick at which it last did.
    pub fn tick(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        voter_set: &VoterSet,
        transport: &Transport,
        gave_way_at: &mut Option<u64>,
    ) {
        let now = cx.ticks;
        if let Some(since) = self.giving_way_since {
            if now - since > HAND_OVER_TICKS {
                raft.step_down();
            }
            return;
        }
        let complaint = self.complaint(now, raft.committed(), raft.persisted());
        if let (Some(why), Some(successor)) = (complaint, raft.successor(voter_set))
            && (self.has_been_quick || gave_way_at.is_none_or(|then| now - then > RESPITE_TICKS))
        {
            tracing::warn!(node = %cx.node(), "the leader gives way, because {why}");
            (self.giving_way_since, *gave_way_at) = (Some(now), Some(now));
            raft.raw.transfer_leader(raft_id(successor));
            if why == SLOW_LINK {
                transport.urge_to_stand(cx, raft, successor);
            }
        }
    }
}
