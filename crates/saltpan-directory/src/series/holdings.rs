//! Which series each node holds shards of, and how much flash they take.
//!
//! Placement uses few sets of holders, so a series is filed under its sets, rather than under each of
//! their nodes. That was a third of what a small commit cost.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use saltpan_proto::{NodeId, Series, SeriesId, shard_bytes_on_flash};
use smallvec::{SmallVec, smallvec};

use crate::index::sets::set_member;

/// Ascending. Held inline, so that a search follows no pointer.
type Copyset = SmallVec<[NodeId; 8]>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Held {
    copysets: BTreeSet<Copyset>,
    bytes: u64,
    /// With their padding and checksums.
    bytes_on_flash: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Holdings {
    series: BTreeMap<Copyset, BTreeSet<SeriesId>>,
    nodes: BTreeMap<NodeId, Held>,
    all_bytes: u64,
}

impl Holdings {
    /// Adds or removes a series.
    pub fn count(&mut self, series: &Series, add: bool) {
        let mut bytes_by_set: SmallVec<[(i64, i64); 4]> = smallvec![(0, 0); series.sets().len()];
        let sign = if add { 1 } else { -1 };
        for extent in series.extents() {
            let (sums, bytes) = (&mut bytes_by_set[extent.set_number], extent.shard_bytes());
            sums.0 += sign * bytes as i64;
            sums.1 += sign * shard_bytes_on_flash(bytes) as i64;
        }
        for (set, (bytes, bytes_on_flash)) in series.sets().iter().zip(bytes_by_set) {
            let mut copyset = Copyset::from_iter(set.nodes());
            copyset.sort_unstable();
            let ids = self.series.entry(copyset.clone()).or_default();
            set_member(ids, series.id, add);
            let comes_or_goes = ids.len() == usize::from(add);
            if ids.is_empty() {
                self.series.remove(&copyset);
            }
            for &node in &*copyset {
                let held = self.nodes.entry(node).or_default();
                held.bytes = held.bytes.wrapping_add_signed(bytes);
                held.bytes_on_flash = held.bytes_on_flash.wrapping_add_signed(bytes_on_flash);
                self.all_bytes = self.all_bytes.wrapping_add_signed(bytes);
                if comes_or_goes {
                    set_member(&mut held.copysets, copyset.clone(), add);
                }
                if held.bytes == 0 && held.copysets.is_empty() {
                    self.nodes.remove(&node);
                }
            }
        }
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

    pub fn bytes_on_flash(&self, node: NodeId) -> u64 {
        self.nodes.get(&node).map_or(0, |held| held.bytes_on_flash)
    }

    /// The series on the sets of nodes that are `chosen`.
    pub fn on_sets(&self, chosen: impl Fn(&[NodeId]) -> bool) -> impl Iterator<Item = SeriesId> {
        let sets = self.series.iter().filter(move |(copyset, _)| chosen(copyset));
        sets.flat_map(|(_, ids)| ids.iter().copied())
    }

    /// The series of which `node` holds a shard, in order, from `first` on.
    pub fn of(&self, node: NodeId, first: SeriesId) -> impl Iterator<Item = SeriesId> {
        let copysets = self.nodes.get(&node).into_iter().flat_map(|held| &held.copysets);
        let lists = copysets.filter_map(|copyset| self.series.get(copyset));
        lists.map(|ids| ids.range(first..).copied()).kmerge().dedup()
    }
}
