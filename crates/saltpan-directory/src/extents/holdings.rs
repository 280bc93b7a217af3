//! Which extents each node holds a shard of.
//!
//! Placement uses few sets of holders, so an extent is filed once, under its set, rather than under
//! each of its eight or ten nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use itertools::Itertools;
use saltpan_proto::{Extent, ExtentId, NodeId};

/// Ascending.
type Copyset = Arc<[NodeId]>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Held {
    copysets: BTreeSet<Copyset>,
    bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Holdings {
    extents: BTreeMap<Copyset, BTreeSet<ExtentId>>,
    nodes: BTreeMap<NodeId, Held>,
    shards: u64,
    all_bytes: u64,
}

fn copyset_of(extent: &Extent) -> Vec<NodeId> {
    extent.holders.iter().flatten().map(|holder| holder.node).sorted_unstable().collect()
}

impl Holdings {
    pub fn add(&mut self, extent: &Extent) {
        let nodes = copyset_of(extent);
        let is_filed = self.extents.get_mut(&nodes[..]).map(|ids| ids.insert(extent.id)).is_some();
        let new = (!is_filed).then(|| Copyset::from(&nodes[..]));
        self.extents.extend(new.clone().map(|copyset| (copyset, BTreeSet::from([extent.id]))));
        self.shards += nodes.len() as u64;
        let bytes = extent.shard_bytes();
        for &node in &nodes {
            let held = self.nodes.entry(node).or_default();
            held.bytes += bytes;
            self.all_bytes += bytes;
            held.copysets.extend(new.clone());
        }
    }

    pub fn remove(&mut self, extent: &Extent) {
        let nodes = copyset_of(extent);
        let Some(ids) = self.extents.get_mut(&nodes[..]) else { return };
        ids.remove(&extent.id);
        let was_last = ids.is_empty();
        if was_last {
            self.extents.remove(&nodes[..]);
        }
        self.shards -= nodes.len() as u64;
        let bytes = extent.shard_bytes();
        for &node in &nodes {
            let Some(held) = self.nodes.get_mut(&node) else { continue };
            held.bytes -= bytes;
            self.all_bytes -= bytes;
            if was_last && held.copysets.remove(&nodes[..]) && held.copysets.is_empty() {
                self.nodes.remove(&node);
            }
        }
    }

    pub fn shards(&self) -> u64 {
        self.shards
    }

    pub fn all_bytes(&self) -> u64 {
        self.all_bytes
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied()
    }

    pub fn bytes(&self, node: NodeId) -> u64 {
        self.nodes.get(&node).map_or(0, |held| held.bytes)
    }

    /// The extents of which `node` holds a shard, in order.
    pub fn of(&self, node: NodeId, from: Bound<ExtentId>) -> impl Iterator<Item = ExtentId> {
        let copysets = self.nodes.get(&node).into_iter().flat_map(|held| &held.copysets);
        let lists = copysets.filter_map(|copyset| self.extents.get(copyset));
        lists.map(|ids| ids.range((from, Bound::Unbounded)).copied()).kmerge()
    }
}
