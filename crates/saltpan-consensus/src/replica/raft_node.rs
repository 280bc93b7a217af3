//! The Raft library's node, with the conditions on which this replica may take part.

use std::io;

use raft::prelude::{Entry, Message, MessageType, RaftState, RawNode};
use raft::{INVALID_ID, Progress, StateRole};
use saltpan_proto::NodeId;

use super::log::MemoryLog;
use crate::match_indexes::MatchIndexes;
use crate::position::Position;
use crate::promise::epoch_of;
use crate::recovery_poll::Conditions;
use crate::store::{HardState, RaftSnapshot};
use crate::voter_set::{VoterSet, node_of, raft_id};
use crate::wire::{Activity, LogState};

pub(super) const HEARTBEAT_TICKS: usize = 2;
pub(super) const MIN_ELECTION_TICKS: usize = 16;
pub(super) const MAX_ELECTION_TICKS: usize = 26;
pub(super) const MAX_MESSAGE_BYTES: usize = 256 << 10;
const MAX_MESSAGES_IN_FLIGHT: usize = 32;
const MAX_UNCOMMITTED_BYTES: u64 = 16 << 20;

pub(super) struct RaftNode {
    pub raw: RawNode<MemoryLog>,
    /// See [`Conditions::min_last`].
    pub min_last: Position,
    pub match_indexes: MatchIndexes,
    /// The last committed entry that is known to have its fourth record, or to need none.
    pub recorded: u64,
    /// A candidate whose log reaches `min_last` has asked for a pre-vote since a leader was heard.
    pub has_heard_candidate: bool,
    /// Whether its log was [intact](LogState::intact) when this run began.
    was_intact: bool,
}

impl RaftNode {
    pub fn new(
        node: NodeId,
        snapshot: &RaftSnapshot,
        entries: Vec<Entry>,
        stored: HardState,
        conditions: Conditions,
    ) -> io::Result<Self> {
        let (id, term) = (raft_id(node), stored.term.max(conditions.term));
        // Any vote that it gave in this term is forgotten, so it counts as having voted.
        let hard_state = raft::prelude::HardState {
            term,
            vote: id,
            commit: stored.commit,
            ..Default::default()
        };
        let initial = RaftState::new(hard_state, snapshot.voter_set.conf_state());
        let config = raft::Config {
            id,
            applied: snapshot.position.index,
            election_tick: MIN_ELECTION_TICKS,
            max_election_tick: MAX_ELECTION_TICKS,
            heartbeat_tick: HEARTBEAT_TICKS,
            pre_vote: true,
            check_quorum: true,
            read_only_option: raft::ReadOnlyOption::Safe,
            max_size_per_msg: MAX_MESSAGE_BYTES as u64,
            max_inflight_msgs: MAX_MESSAGES_IN_FLIGHT,
            max_uncommitted_size: MAX_UNCOMMITTED_BYTES,
            ..raft::Config::default()
        };
        let log = MemoryLog::new(initial, snapshot.position, entries);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Ok(Self {
            raw: RawNode::new(&config, log, &logger).map_err(io::Error::other)?,
            min_last: conditions.min_last,
            match_indexes: stored.match_indexes,
            recorded: 0,
            has_heard_candidate: false,
            was_intact: stored.intact,
        })
    }

    pub fn term(&self) -> u64 {
        self.raw.raft.term
    }

    pub fn leads(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<NodeId> {
        node_of(self.raw.raft.leader_id)
    }

    pub fn committed(&self) -> u64 {
        self.raw.raft.raft_log.committed
    }

    /// The index up to which its own flash has the log.
    pub fn persisted(&self) -> u64 {
        self.raw.raft.raft_log.persisted
    }

    pub fn last(&self) -> Position {
        let log = &self.raw.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    /// What a leader knows of a replica's log.
    pub fn progress(&self, node: NodeId) -> Option<&Progress> {
        self.raw.raft.prs().get(raft_id(node))
    }

    pub fn match_index(&self, node: NodeId) -> u64 {
        self.progress(node).map_or(0, |progress| progress.matched)
    }

    /// If this node leads, the other voters, in order of the length of their logs.
    pub fn successors(&self, voter_set: &VoterSet) -> Vec<NodeId> {
        let is_other = |node: &NodeId| self.leads() && raft_id(*node) != self.raw.raft.id;
        let mut others = Vec::from_iter(voter_set.voters.iter().copied().filter(is_other));
        others.sort_by_key(|&node| self.match_index(node));
        others
    }

    pub fn has_caught_up(&self) -> bool {
        self.last() >= self.min_last
    }

    pub fn activity(&self) -> Activity {
        if self.leads() {
            Activity::Leading
        } else if self.leader().is_some() && self.raw.raft.election_elapsed < MIN_ELECTION_TICKS {
            Activity::Following
        } else {
            Activity::Leaderless
        }
    }

    pub fn log_state(&self) -> LogState {
        let (intact, match_indexes) = (self.was_intact || self.has_caught_up(), self.match_indexes);
        LogState { term: self.term(), last: self.last(), intact, match_indexes }
    }

    pub fn hard_state(&self) -> HardState {
        let LogState { term, intact, match_indexes, .. } = self.log_state();
        HardState { term, intact, match_indexes, commit: self.committed() }
    }

    /// No voter is credited with more than its `limit`, which must be committed: anything else may
    /// yet be replaced by something shorter.
    pub fn note_match_indexes(&mut self, voter_set: &VoterSet, limit: impl Fn(NodeId) -> u64) {
        if self.leads() {
            let synced = |&node| (node, self.match_index(node).min(limit(node)));
            let mut match_indexes = self.match_indexes;
            match_indexes.learn(voter_set.voters.iter().map(synced));
            self.match_indexes = match_indexes;
        }
    }

    pub fn report_applied(&mut self, index: u64) {
        // The leader's snapshot is applied before it is on flash, which Raft does not expect.
        self.raw.advance_apply_to(index.min(self.persisted()));
    }

    /// Moves on to a later term of its epoch, in which it gives no vote. One that hears a leader stays.
    pub fn advance_term(&mut self, term: u64) {
        let is_later = term > self.term() && epoch_of(term) == self.min_last.epoch();
        if is_later && self.activity() == Activity::Leaderless {
            let raft = &mut self.raw.raft;
            let election_elapsed = raft.election_elapsed;
            raft.become_follower(term, INVALID_ID);
            (raft.vote, raft.election_elapsed) = (raft.id, election_elapsed);
        }
    }

    /// Takes a message that is safe.
    pub fn step(&mut self, message: Message) {
        // The answer waits for this term to be on flash. So nobody stands in a term until a quorum
        // has the one before, and a recovery poll hears of that though the candidate is silent.
        if message.msg_type == MessageType::MsgRequestPreVote {
            self.advance_term(message.term.saturating_sub(1));
            self.has_heard_candidate = true;
        }
        // The only errors are for messages from nodes outside the voter set.
        let _ = self.raw.step(message);
    }

    pub fn step_down(&mut self) {
        self.raw.raft.become_follower(self.term(), INVALID_ID);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pre_vote_is_given_only_from_the_term_before_and_once_that_is_on_flash() {
        let position = Position { term: 1, index: 1 };
        let voter_set = VoterSet { voters: (0..5).map(NodeId).collect(), ..VoterSet::default() };
        let snapshot = RaftSnapshot { position, voter_set, directory: Default::default() };
        let stored = HardState { term: 1, commit: 1, ..HardState::default() };
        let conditions = Conditions { term: 1, min_last: position };
        let mut raft = RaftNode::new(NodeId(0), &snapshot, Vec::new(), stored, conditions).unwrap();
        let (msg_type, from, to) = (MessageType::MsgRequestPreVote, 2, 1);
        raft.step(Message {
            msg_type,
            from,
            to,
            term: 100,
            log_term: 1,
            index: 1,
            ..Message::default()
        });
        let ready = raft.raw.ready();
        assert_eq!(ready.hs().map(|hard_state| hard_state.term), Some(99));
        assert!(ready.must_sync() && ready.messages().is_empty());
        assert!(matches!(ready.persisted_messages(), [answer] if !answer.reject));
    }
}
