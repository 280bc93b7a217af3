//! What the ranks of a job, and its launchers, say to their nodes.
//!
//! A team belongs to one user, whom the node knows from the kernel. Two users who choose the same
//! key have two teams.
#![allow(missing_docs, reason = "the variants explain their fields")]

mod partial;
mod reduce;
mod unsaved;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::partial::Partial;
pub use self::unsaved::{Leave, Missed, Pass, Standing, StepNews, StepVersion, unsaved_length};
use crate::{ArrayId, Error, NodeId, Reason, Result, TxnId, Version};

/// The most ranks in a team.
pub const MAX_RANKS: u32 = 1 << 16;
/// The most that a rank of any team gives to one round.
pub const MAX_PART_BYTES: u64 = 256 << 10;
/// The longest key of a team, name of a board, or post on one.
pub const MAX_TEXT_BYTES: usize = 1024;
/// A node that has been absent for this long is lost to a team.
pub const ABSENCE_LIMIT: Duration = Duration::from_secs(5);
/// With a user's id after it, the group that holds the records of that user's jobs. Listings of the
/// whole pool leave it out.
pub const JOBS_PREFIX: &str = ".jobs-";

/// Whether a name is that of such a group, or lies in one. Others with the same start are ordinary.
pub fn is_job_record(name: &str) -> bool {
    user_of_job_record(name).is_some()
}

/// The user for whom such a name is reserved.
pub fn user_of_job_record(name: &str) -> Option<u32> {
    let text = name.strip_prefix(JOBS_PREFIX)?.split('/').next()?;
    text.parse::<u32>().ok().filter(|uid| uid.to_string() == text)
}

/// Names a team among those of its user.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TeamSpec {
    pub key: String,
    pub size: u32,
    /// For how long a collective call waits for one more rank to join. There is no limit under a
    /// launcher, which reports the ranks that exit.
    pub join_timeout_ms: Option<u64>,
}

/// The calls in [`Call::Team`](crate::local::Call::Team).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TeamCall {
    /// Makes this connection a rank until it closes. Answers `Done`, without waiting for the others.
    Join { team: TeamSpec, rank: u32 },
    /// Takes the seat that a rank had at the node's last process. Answers `Done`.
    Return { team: TeamSpec, rank: u32 },
    /// Answers `Formed`, once every rank has joined.
    Form,
    /// Answers `Round`, once every rank has given its part. Rounds are numbered from 0, so that one can
    /// be repeated after the node has restarted.
    Round { number: u64, part: Part },
    /// Answers `Done`, or why the team is broken.
    Note(Note),
    /// For a launcher: follows a team, in place of the last one, which breaks. `exited` is a rank
    /// whose process has ended. Answers `Report`.
    Follow { team: TeamSpec, exited: Option<u32> },
    /// For a launcher: replaces this node's post on a board, if one is given. Answers `Board`. The
    /// poster with the lowest node number that has a lease and was heard within `fresh_ms` gets all the
    /// posts, and so does a caller who posts nothing.
    Post { board: String, post: Option<Bytes>, fresh_ms: u64 },
    /// For a launcher that takes a job over: breaks a team on those of these nodes that answer.
    /// Answers `Done`.
    Dismiss { team: TeamSpec, nodes: BTreeSet<NodeId> },
    /// For a launcher whose node has no ranks: has a team stop after its present step, so that it can be
    /// spread again. `node` is one of the team's. Answers `Done`.
    Invite { team: TeamSpec, node: NodeId },
    /// Has the node stage what it has of the team's unsaved steps, once the last has ended. Answers `Done`.
    Save,
    /// For any process that is given the newest lengths of arrays. Answers `Lengthened`.
    Lengthened(Standing),
    /// For any process that takes a nameless snapshot, or hands an array on. Answers `Missed`.
    Missed(Standing),
    /// For a process that was handed an array by a job: whether a transaction, perhaps a part of a `batch`,
    /// would miss the steps of this `save`, with no check by the node. Answers `WouldMiss`.
    WouldMiss { save: TxnId, batch: Option<TxnId>, standing: Standing },
}

/// What a rank brings to its node for a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// The parts of all the node's ranks. One of them brings it.
    OfNode(Partial),
    /// Nothing: another rank brings this one's part.
    Waiting(Op),
}

/// The answer to a [`TeamCall`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TeamReply {
    Done,
    Formed(Formed),
    Round(RoundResult),
    Report(Report),
    Board(Option<Vec<Post>>),
    /// The arrays whose lengths the caller must not use, since unsaved steps of its job have appended to them.
    Lengthened(BTreeSet<ArrayId>),
    Missed(Vec<Missed>),
    WouldMiss(bool),
}

/// What a rank tells its launcher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// Nothing. The answer shows that the node is running.
    Ping,
    /// The job may be restarted.
    Restartable,
    /// The pool has failed a call since the present step began, for a reason that may pass.
    Disturbed,
    /// Two ranks of the node have made different calls.
    Mismatch(Op, Op),
}

/// What a rank learns once its team has formed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formed {
    pub limits: Limits,
    /// Its place among the ranks of its node, and their number.
    pub local_rank: u32,
    pub local_ranks: u32,
}

/// The most bytes that a rank may give to one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub reduce_bytes: u32,
    pub gather_bytes: u32,
    pub allgather_bytes: u32,
}

impl Limits {
    /// The one that applies. It is a multiple of every element's size.
    pub fn of(self, op: Op) -> usize {
        (match op {
            Op::Gather => self.gather_bytes,
            Op::Allgather => self.allgather_bytes,
            _ => self.reduce_bytes,
        }) as usize
    }
}

/// What a round does. All ranks must name the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Barrier,
    Broadcast {
        root: u32,
    },
    /// `count` is of the elements in the whole call, which may take many rounds.
    Reduce {
        reduction: Reduction,
        element: Element,
        count: u64,
    },
    Allgather,
    /// Only rank 0 gets the parts.
    Gather,
    /// Rank 0 broadcasts a `Result<Verdict>`, in one round. The nodes take note of it.
    Announce,
    /// Ends a step between two saves.
    Pass(Pass),
}

impl std::fmt::Display for Op {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Barrier => f.write_str("barrier"),
            Self::Broadcast { root } => write!(f, "broadcast from rank {root}"),
            Self::Reduce { reduction, element, count } => f.write_str(
                &format!("allreduce ({reduction:?} of {count} {element:?})").to_lowercase(),
            ),
            Self::Allgather => f.write_str("allgather"),
            Self::Gather | Self::Announce | Self::Pass(_) => f.write_str("the next step"),
        }
    }
}

/// How a reduction combines two values. Integers wrap around, and a NaN always wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reduction {
    Sum,
    Prod,
    Min,
    Max,
}

/// The type of a reduction's values, which are little-endian.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Element {
    Int32,
    Int64,
    Uint64,
    Float32,
    Float64,
    /// A [`Number`].
    Number,
}

impl Element {
    /// The size of one.
    pub fn bytes(self) -> usize {
        match self {
            Self::Int32 | Self::Float32 => 4,
            Self::Int64 | Self::Uint64 | Self::Float64 => 8,
            Self::Number => Number::BYTES,
        }
    }
}

/// A number of a dynamic language, where one rank may have `0` and another `0.5`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Number {
    Integer(i128),
    Float(f64),
    /// An integer result that does not fit.
    Overflow,
}

impl Number {
    const BYTES: usize = 32;

    /// Its value in the first half, and its kind in the next byte.
    pub fn to_le_bytes(self) -> [u8; Self::BYTES] {
        let (value, kind) = match self {
            Self::Integer(value) => (value, 0),
            Self::Float(value) => (value.to_bits().into(), 1),
            Self::Overflow => (0, 2),
        };
        let mut bytes = [kind; Self::BYTES];
        bytes[..16].copy_from_slice(&value.to_le_bytes());
        bytes
    }

    /// The reverse of [`Self::to_le_bytes`].
    pub fn from_le_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let value = i128::from_le_bytes(std::array::from_fn(|at| bytes[at]));
        match bytes[16] {
            0 => Self::Integer(value),
            1 => Self::Float(f64::from_bits(value as u64)),
            _ => Self::Overflow,
        }
    }
}

/// What a round gives a rank.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundResult {
    /// The result of a reduction, or else the parts that were not empty, each with its rank.
    pub parts: Vec<(u32, Bytes)>,
    /// Some rank has more to give, so the call takes another round.
    pub has_more: bool,
    /// Some rank's node is being drained, or another node has [invited](TeamCall::Invite) the team.
    pub is_draining: bool,
    #[serde(default)]
    pub news: StepNews,
}

/// How far a job has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The loops that have ended.
    pub loops: u64,
    /// The committed steps of the loop after those.
    pub steps: u64,
    /// The committed steps of all loops.
    pub total_steps: u64,
}

/// What rank 0 has done between two steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub progress: Progress,
    /// The length of the present loop.
    pub count: u64,
    /// The batch of the step that begins. If the team breaks, every node has it refused, so that a
    /// paused rank 0 keeps no locks.
    pub batch: Option<TxnId>,
    /// No step begins, because the ranks wait to be restarted: off a draining node, or as a test.
    pub is_leaving: bool,
    /// The job has warned that a restart from here would be refused, so none is made.
    pub forbids_restart: bool,
    /// The batch's version, if the step that begins is not to be saved.
    #[serde(default)]
    pub unsaved_from: Option<Version>,
}

/// What a node knows of a team.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Changes if the node restarts without handing the team over.
    pub nonce: u64,
    /// The node is stopping, or has restarted or lost its lease since the present step began.
    pub is_interrupted: bool,
    /// Whether the node takes new work.
    pub is_up: bool,
    pub is_draining: bool,
    pub is_drained: bool,
    /// See [`Note::Disturbed`].
    pub is_disturbed: bool,
    pub verdict: Verdict,
    pub broken: Option<Break>,
}

/// One node's post on a board.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Post {
    pub node: NodeId,
    pub age_ms: u64,
    /// The node's lease has ended.
    pub is_down: bool,
    pub bytes: Bytes,
}

/// Why a team can make no more collective calls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Break {
    #[error("rank {0} has exited; see its output")]
    RankLeft(u32),
    #[error(
        "node {0} was lost or restarted; `saltpan run` starts the job again if it was given `--restartable`"
    )]
    NodeLost(NodeId),
    #[error("one rank asked for {0} and another for {1}; all must make the same calls")]
    Mismatch(Op, Op),
    #[error("two processes are rank {0}; call `team` in only one")]
    DuplicateRank(u32),
    #[error(
        "only {joined} of {size} ranks have joined; if the others are slow to start, set SALTPAN_JOIN_WAIT to more seconds"
    )]
    Incomplete { joined: u32, size: u32 },
    #[error("the job has been restarted or stopped without this rank")]
    Superseded,
}

impl From<Break> for Error {
    fn from(cause: Break) -> Self {
        Reason::TeamBroken.error(format!("the team is broken: {cause}"))
    }
}

/// What [`Op::Announce`] carries.
pub type Announcement = Result<Verdict>;
