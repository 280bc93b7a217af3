//! Which series each node holds shards of, and how much flash they take.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::{NodeId, Series, SeriesId};

use crate::sets::set_member;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Held {
    series: BTreeSet<SeriesId>,
    bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Holdings {
    nodes: BTreeMap<NodeId, Held>,
    all_bytes: u64,
}

impl Holdings {
    /// Adds or removes a series.
    pub fn count(&mut self, series: &Series, add: bool) {
        let mut bytes_by_set = vec![0; series.sets().len()];
        series.extents().for_each(|it| bytes_by_set[it.set_number] += it.shard_bytes() as i64);
        for (set, bytes) in series.sets().iter().zip(bytes_by_set) {
            for node in set.nodes() {
                let (held, bytes) =
                    (self.nodes.entry(node).or_default(), if add { bytes } else { -bytes });
                held.bytes = held.bytes.wrapping_add_signed(bytes);
                self.all_bytes = self.all_bytes.wrapping_add_signed(bytes);
                set_member(&mut held.series, series.id, add);
                if *held == Held::default() {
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

    /// The series of which `node` holds a shard, in order, from `first` on.
    pub fn of(&self, node: NodeId, first: SeriesId) -> impl Iterator<Item = SeriesId> {
        self.nodes.get(&node).into_iter().flat_map(move |held| held.series.range(first..)).copied()
    }
}
