//! Named snapshots, and who is an operator. The names of arrays and groups are in [`crate::tree`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use saltpan_proto::SnapshotInfo;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// A checkpoint shares them.
    pub snapshots: BTreeMap<String, Arc<SnapshotInfo>>,
    /// What the snapshots add to the directory's footprint.
    pub snapshot_bytes: u64,
    /// The users who have created arrays, groups or snapshots as operators.
    pub operators: BTreeSet<u32>,
}
