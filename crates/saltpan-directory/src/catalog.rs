//! Names and named snapshots.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::{ArrayId, SnapshotInfo, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Prefixes share this many stamps, by hash. Sharing one only makes a listing look for changes.
const STAMPS: u64 = 4096;
/// A longer prefix has the stamp of its first parts.
const STAMPED_PARTS: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Catalog {
    pub names: BTreeMap<String, ArrayId>,
    pub snapshots: BTreeMap<String, SnapshotInfo>,
    /// What the snapshots add to the directory's footprint.
    pub snapshot_bytes: u64,
    stamps: BTreeMap<u64, Version>,
    /// The users who have created arrays or snapshots as operators.
    pub operators: BTreeSet<u32>,
}

impl Catalog {
    /// Notes that an array has got or lost this name, or has new attributes or permissions.
    pub fn touch(&mut self, name: &str, version: Version) {
        self.stamps.extend(stamp_keys(name).map(|key| (key, version)));
    }

    /// No name, attributes or permissions under `prefix` have changed after this version.
    pub fn stamp(&self, prefix: &str) -> Version {
        let key = stamp_keys(prefix.trim_end_matches('/')).last();
        key.and_then(|key| self.stamps.get(&key).copied()).unwrap_or_default()
    }
}

/// Those of the prefixes that a name lies under, from `""` to itself.
fn stamp_keys(name: &str) -> impl Iterator<Item = u64> {
    let ends = name.match_indices('/').map(|(end, _)| end).chain([name.len()]).take(STAMPED_PARTS);
    std::iter::once(0).chain(ends).map(|end| xxh3_64(&name.as_bytes()[..end]) % STAMPS)
}
