//! What a node logs for many of its ranks at once.
//!
//! These commands refuse nobody. A transaction that one of them does not serve sends its own command,
//! and hears from that what became of it.

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{LockOwner, SeenLength};
use crate::{ArrayId, Incarnation, Intent, NodeId, Series, Tile, TileTable, TxnId, User};

/// The most transactions in a joint command.
pub const MAX_JOINT_TXNS: usize = 128;
/// The most axes in all the intents of one [`Requester`].
pub const MAX_REQUESTER_AXES: usize = 256;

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
    #[serde(with = "super::requesters")]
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
    #[serde(serialize_with = "pack", deserialize_with = "unpack")]
    pub tiles: Vec<(u8, Tile)>,
}

fn pack<S: Serializer>(tiles: &[(u8, Tile)], serializer: S) -> Result<S::Ok, S::Error> {
    TileTable::new(tiles.iter().map(|(place, tile)| (tile, (*place).into()))).serialize(serializer)
}

fn unpack<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<(u8, Tile)>, D::Error> {
    let tiles = TileTable::deserialize(deserializer)?.tiles();
    let tiles = tiles.ok_or_else(|| D::Error::custom("a table of tiles is malformed"))?;
    Ok(tiles.into_iter().map(|(tile, place)| (place as u8, tile)).collect())
}
