//! Names and named snapshots.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::{ArrayId, SnapshotInfo, Version};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Catalog {
    pub names: BTreeMap<String, ArrayId>,
    pub snapshots: BTreeMap<String, SnapshotInfo>,
    /// What the snapshots add to the directory's footprint.
    pub snapshot_bytes: u64,
    pub last_rename: Version,
    /// The users who have created arrays as operators. Only `status` needs to know.
    pub operators: BTreeSet<u32>,
}
