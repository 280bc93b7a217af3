//! The messages of `Service::Directory`, and the entries of the log.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use saltpan_proto::directory::{
    Answer, Applied, Command, Heartbeat, HeartbeatReply, Membership, Query,
};
use saltpan_proto::{NodeId, Result, Version, schema};
use saltpan_runtime::Caller;
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::consent::Consent;
use crate::fence::Fence;
use crate::identity::Sender;
use crate::match_indexes::MatchIndexes;
use crate::misplaced::Refusal;
use crate::rivals::Standing;
use crate::voter_set::VoterSet;

pub(crate) const LEADER_POLL_HOLD: Duration = Duration::from_millis(300);

/// The memory that each byte of a question takes once it is decoded,
pub(crate) const QUERY_EXPANSION: usize = 8;
/// and of a command, which is copied a few times but stays encoded until it is applied.
pub(crate) const COMMAND_EXPANSION: usize = 4;

/// What a request counts as that takes this much memory, and `extra_kib`. At most half of the caller's
/// share, so that small calls cannot keep the largest out for ever.
pub(crate) fn weight_kib(memory_bytes: usize, extra_kib: u64, share_kib: u64) -> u64 {
    (memory_bytes as u64 / 1024 + extra_kib).min(share_kib / 2)
}

/// Every request and response carries news, so that it spreads without messages of its own.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub standing: Standing,
    /// The [`VoterSet::since`] that it knows.
    pub voter_set_since: u64,
    pub call: Call,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Response {
    pub standing: Standing,
    /// Only if they are newer than the caller's.
    pub voter_set: Option<VoterSet>,
    pub leader: Option<Leader>,
    pub reply: Reply,
}

/// What can be read of a request or a response of any later format.
#[derive(Debug, Deserialize)]
pub(crate) struct Preamble {
    pub standing: Standing,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    Raft(Envelope),
    /// Part of an encoded directory. The Raft message that installs it follows the last part.
    Chunk {
        snapshot: Position,
        offset: u64,
        bytes: Bytes,
    },
    Submit(Submission),
    /// Several of one caller's. Answered with [`Reply::All`].
    SubmitAll(Vec<Submission>),
    /// `hold_ms` is how long the answer may be held back while it is *Pending*.
    Ask {
        caller: Caller,
        query: Query,
        freshness: Freshness,
        hold_ms: u32,
    },
    Heartbeat {
        beat: Heartbeat,
        /// That of the leader to which it was sent. No other takes its report.
        term: u64,
    },
    /// A node asks the leader whether, and from where, it may take part in Raft.
    Admit {
        sender: Sender,
        committed: Position,
    },
    /// Asks for a [`Report`], with the membership if that is newer than `membership`. The asker
    /// names itself, so that a wiped node whose seeds are wiped too learns whom to ask.
    Poll {
        sender: Sender,
        membership: Option<Version>,
    },
    /// A `Poll` that is answered once a leader of a later term is known, or after [`LEADER_POLL_HOLD`].
    AwaitLeader {
        sender: Sender,
        after_term: u64,
    },
    /// An encoded [`Request`] to pass on, from a node that cannot reach `to` itself.
    Relay {
        to: String,
        request: Bytes,
    },
    /// Save now the commit that comes with this: only three voters have it. Answered once synced.
    FlushWatermark,
    /// From a recovery poll: unless you hear a leader, take nothing more from any of an earlier term.
    Promise {
        term: u64,
    },
    /// From the leader to a node that is down. It says nothing but the sender's standing.
    Announce,
    /// From the node on which an operator has run `saltpan resume`.
    Consent(Consent),
    /// Likewise for `saltpan rebuild-directory --accept`, with the members that are destroyed.
    AcceptRebuild(BTreeSet<NodeId>),
    /// An `Ask` for the newest answer, whose asker has the lead confirmed.
    AskAttested {
        caller: Caller,
        query: Query,
        attested: Attested,
    },
    /// Answered with `Received` by this node's replica, if it has seen no later term.
    Attest {
        node: NodeId,
        term: u64,
    },
    /// Answered with `Saved` once this version of the membership, or a later one, is synced.
    SaveMembership(Version),
    /// A `Poll` on whose answers the asker may start a replica. It raises a [`Fence`].
    RecoveryPoll {
        sender: Sender,
        membership: Version,
    },
}

/// The asker will use the answer only if these nodes, at these addresses, are still in this term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attested {
    pub term: u64,
    pub by: Vec<(NodeId, String)>,
}

impl Attested {
    pub fn address_of(&self, node: NodeId) -> Option<&str> {
        self.by.iter().find(|it| it.0 == node).map(|it| it.1.as_str())
    }
}

/// A command, encoded by its sender so that the leader decodes it only to apply it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub caller: Caller,
    /// An encoded [`Record::Command`], and its allowance.
    pub record: Bytes,
    pub allowance: u64,
    /// For a report about a node's disk: that node, and the instance of the process that sends it.
    pub reporter: Option<(NodeId, u64)>,
}

impl Submission {
    pub fn new(caller: Caller, command: Command, allowance: u64) -> Self {
        let record = schema::encode(&Record::Command(command, allowance));
        Self { caller, record, allowance, reporter: None }
    }
}

/// How new an answer must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Freshness {
    /// It reflects every command that was applied anywhere before the call. A quorum confirms that.
    Newest,
    /// It reflects this version or a later one. Any voter that has caught up may give it.
    AtLeast(Version),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Received,
    Applied(Result<Applied>),
    /// One for each command of a group.
    All(Vec<Reply>),
    Answered(Result<Answer>),
    Heartbeat(HeartbeatReply),
    Admission(Admission),
    Report(Report),
    Saved {
        by: NodeId,
    },
    /// Not here, or not now.
    Declined {
        maybe_logged: bool,
    },
    /// The caller is not at its address on record. Nothing else in the response is news.
    Misplaced(Refusal),
}

/// The winner of the latest election that a node has heard of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leader {
    pub term: u64,
    pub node: NodeId,
    pub address: String,
}

/// Raft messages from one replica to another.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub epoch: u64,
    pub from: Sender,
    /// Drawn anew whenever a replica starts: what it acknowledged in another run may be gone.
    pub from_run: u64,
    /// The receiver's run, as far as the sender knows.
    pub to_run: u64,
    /// The membership that the sender's commit watermark has on flash.
    pub saved_membership: Version,
    /// Present if the sender leads.
    pub match_indexes: Option<MatchIndexes>,
    /// The last entry that the sender knows four nodes to have recorded.
    pub recorded: u64,
    pub messages: Vec<Bytes>,
    /// The floor with which the sender's replica started.
    pub min_last: Position,
    /// The one that the sender has for the receiver's node.
    pub fence: Option<Fence>,
    /// The sender's [`Shared::unlogged_recovery`](crate::shared::Shared::unlogged_recovery).
    pub unlogged_recovery: Option<u64>,
}

/// The leader's answer to [`Call::Admit`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Admission {
    /// An entry that the other voters committed after the node asked.
    pub entry: Position,
    /// Whether the node was a voter or a learner at that entry.
    pub is_in_voter_set: bool,
    /// The node's log claims a commit that the directory does not have, so it cannot be built on.
    pub diverged: bool,
}

/// What a node says about its part in the directory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub sender: Sender,
    /// See [`Claim::instance`](crate::identity::Claim::instance).
    pub instance: u64,
    pub log_state: LogState,
    pub activity: Activity,
    /// This process has run a replica, so it knows of all that its log has held since.
    pub has_taken_part: bool,
    /// The date of the last change in its log, if it knows one.
    pub last_change_unix_s: Option<u64>,
    /// Its flash hangs, so a recovery poll counts it as silent. Its log would set a floor that
    /// nobody could reach, and yet may have the one copy of a commit.
    pub is_hung: bool,
    /// Its flash has failed, and this is as far as the log on it may go. Zeros if it is sound.
    pub failed_log: Position,
    /// It is about to rebuild the directory, unless it finds the old one alive.
    pub is_rebuilding: bool,
    /// Why it cannot take part, for the operator.
    pub problem: Option<String>,
    pub membership: Option<Membership>,
    /// Where it calls the voters.
    pub voter_addresses: BTreeSet<String>,
    /// Its commit watermark is not [blank](crate::pool_view::PoolView::is_blank).
    #[serde(default)]
    pub has_watermark: bool,
}

/// What a node's log amounts to. All zeros if it has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogState {
    pub term: u64,
    pub last: Position,
    /// False from when the log was found empty or damaged until it has caught up.
    pub intact: bool,
    /// What it says of the other voters' logs.
    pub match_indexes: MatchIndexes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Activity {
    /// It runs no replica.
    #[default]
    Absent,
    Leaderless,
    Following,
    Leading,
}

/// An ordinary entry of the log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Changes nothing. Its commit proves that the leader led after the node asked to be admitted.
    Admit(NodeId),
    /// With the steps that applying it may take.
    Command(Command, u64),
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]

        /// Mostly small numbers, maps and arrays, which get past the tags and lengths into the fields.
        #[test]
        fn no_bytes_make_a_decoder_panic(
            bytes in prop::collection::vec(prop_oneof![4 => 0..8u8, 3 => 0x80..0x86u8, 1 => 0x90..0x94u8, 1 => any::<u8>()], 0..64),
        ) {
            let _ = schema::decode::<Request>(&bytes);
            let _ = schema::decode::<Response>(&bytes);
            let _ = schema::decode::<Record>(&bytes);
        }
    }
}
