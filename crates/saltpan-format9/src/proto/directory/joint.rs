//! What a node logs for many of its ranks at once.
//!
//! These commands refuse nobody. A transaction that one of them does not serve sends its own command,
//! and hears from that what became of it.

use serde::{Deserialize, Serialize};

use super::{LockOwner, SeenLength};
use crate::proto::{ArrayId, Incarnation, Intent, NodeId, Series, Tile, TxnId, User};

/// The most transactions in a joint command.
pub const MAX_JOINT_TXNS: usize = 128;

/// The lock requests of transactions that declare the same arrays in the same way, each for bytes of
/// its own. None appends, or locks an array twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JointLock {
    /// Whose they are.
    pub user: User,
    /// The batch of which they are all parts.
    pub batch: Option<TxnId>,
    /// Each range's array, and the place of its intent among a requester's.
    pub ranges: Vec<(ArrayId, u8)>,
    /// In the order in which they came.
    pub requesters: Vec<Requester>,
}

/// One transaction of a [`JointLock`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requester {
    /// Its id.
    pub txn: TxnId,
    /// Its thread.
    pub owner: LockOwner,
    /// Each only once, since a rank has the same tile of every variable.
    pub intents: Vec<Intent>,
}

/// The records of transactions that hold their locks and append nothing. They all commit at one
/// version, or are all staged, or nothing happens to any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JointCommit {
    /// Ascending, and all of one incarnation.
    pub txns: Vec<TxnId>,
    /// Whose they are.
    pub user: User,
    /// The batch of which they are all parts.
    pub batch: Option<TxnId>,
    /// By ascending array.
    pub writes: Vec<JointWrite>,
    /// As in a [`Commit`](super::Commit), each only once.
    pub series: Vec<Series>,
    /// Likewise.
    pub incarnations: Vec<(NodeId, Incarnation)>,
    /// Likewise.
    pub lengths: Vec<SeenLength>,
}

/// What the transactions of a [`JointCommit`] write to one array.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JointWrite {
    /// That array.
    pub array: ArrayId,
    /// By start, each after the place of its transaction. Runs are among them.
    pub tiles: Vec<(u8, Tile)>,
}
