//! Bytes that the directory lists and that no reader sees yet: what a batch has staged, and hidden arrays.
//! Holders may have been lost since they were written, so whoever publishes them checks them again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ArrayId, Edit, Incarnation, MovedBytes, NodeId, Revision, STAGING_PREFIX, ShardKey, TxnId,
    Version,
};

/// What one change is about to publish.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unpublished {
    /// All that this batch has staged.
    pub batch: Option<TxnId>,
    /// The hidden arrays whose bytes it moves.
    pub moved: Vec<MovedBytes>,
    /// The hidden arrays and groups that it moves, each with its visible name.
    pub renamed: Vec<(String, String)>,
}

impl Unpublished {
    /// What the end of a `batch` and a `revision` publish together. `None` if that is nothing.
    pub fn of(batch: Option<TxnId>, revision: Option<&Revision>) -> Option<Self> {
        let moved = revision.iter().flat_map(|it| &it.moved_bytes).copied().collect();
        let renames = revision.iter().flat_map(|it| &it.edits).flat_map(|edit| match edit {
            Edit::Rename { names, .. } => &names[..],
            _ => &[],
        });
        let is_hidden = |name: &String| name.starts_with(STAGING_PREFIX);
        let renamed = renames.filter(|(from, to)| is_hidden(from) && !is_hidden(to));
        Some(Self { batch, moved, renamed: renamed.cloned().collect() })
            .filter(|it| *it != Self::default())
    }
}

/// Asks which nodes hold some unpublished bytes, and whether those are enough.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldersQuery {
    /// The bytes.
    pub of: Unpublished,
    /// Nodes that do not count, although they may have their leases.
    pub silent: BTreeSet<NodeId>,
    /// Where the last page ended.
    pub from: HoldersCursor,
}

/// A place in the maps of some arrays, which are taken in the order of their ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldersCursor {
    /// The array.
    pub array: ArrayId,
    /// The offset of its next run. Runs come before tiles.
    pub run: u64,
    /// The key of its next tile.
    pub tile: (u8, u64, Version),
}

/// The answer to a [`HoldersQuery`], for a bounded number of map entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldersPage {
    /// The holders that count, each with its incarnation and one of its shards.
    pub holders: BTreeMap<NodeId, (Incarnation, ShardKey)>,
    /// The size of the extents that those would not keep through the promised losses.
    pub exposed_bytes: u64,
    /// From where to go on, unless this is the last page.
    pub more: Option<HoldersCursor>,
}
