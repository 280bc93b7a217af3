//! Which extents are short of holders or unreadable, given which nodes serve.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltpan_proto::{ArrayId, Extent, ExtentId, NodeId};
use serde::{Deserialize, Serialize};

use super::record::Record;
use crate::sets::set_member;
use crate::spans::{SpanIndex, length};

/// As much of the membership as the health of an extent depends on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub serving: BTreeSet<NodeId>,
    /// Those with a drain under way.
    pub leaving: BTreeSet<NodeId>,
    /// How many losses a pool of this size can promise to survive.
    pub spares: i16,
}

impl Standing {
    pub fn serves(&self, node: NodeId) -> bool {
        self.serving.contains(&node)
    }

    /// How many losses an extent should survive in a pool of this size.
    pub fn wanted_spares(&self, scratch: bool) -> i16 {
        if scratch { 0 } else { self.spares }
    }

    /// How many more losses an extent can take. Negative if it has had too many.
    pub fn spares_left(&self, extent: &Extent) -> i16 {
        extent.spares(|node| self.serves(node))
    }

    pub fn leaving_holder(&self, extent: &Extent) -> Option<NodeId> {
        let mut nodes = extent.holders.iter().flatten().map(|holder| holder.node);
        nodes.find(|node| self.leaving.contains(node))
    }

    pub fn differs(&self, other: &Self, node: NodeId) -> bool {
        self.serves(node) != other.serves(node)
            || self.leaving.contains(&node) != other.leaving.contains(&node)
    }
}

/// What follows from each record and the nodes' standing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Health {
    /// Readable extents that need other holders, by how many more losses they can take.
    pub needing_repair: BTreeSet<(i16, ExtentId)>,
    pub under_protected_bytes: u64,
    /// Extents with too few shards to read every byte, by where arrays use them.
    pub unreadable: BTreeMap<ArrayId, SpanIndex<ExtentId>>,
    /// Those of them that still have a readable data shard.
    pub partly_readable: BTreeSet<ExtentId>,
}

impl Health {
    /// Adds or removes what `record` contributes.
    pub fn count(&mut self, record: &Record, standing: &Standing, add: bool) {
        let extent = &record.extent;
        let left = standing.spares_left(extent);
        let wanted = standing.wanted_spares(record.scratch);
        let is_short = left < wanted || record.shares_domain;
        let mut exposed_bytes = if is_short { extent.len } else { 0 };
        if left < 0 {
            let lost = extent.unreadable(|node| standing.serves(node));
            exposed_bytes -= lost.iter().map(length).sum::<u64>();
            set_member(&mut self.partly_readable, extent.id, add && exposed_bytes > 0);
            record.uses.iter().for_each(|used| self.count_unreadable(extent.id, used, add));
        } else if is_short || standing.leaving_holder(extent).is_some() {
            set_member(&mut self.needing_repair, (left, extent.id), add);
        }
        if add {
            self.under_protected_bytes += exposed_bytes;
        } else {
            self.under_protected_bytes -= exposed_bytes;
        }
    }

    fn count_unreadable(&mut self, id: ExtentId, used: &(ArrayId, Range<u64>), add: bool) {
        let (array, span) = used;
        let index = self.unreadable.entry(*array).or_default();
        if add {
            index.insert(span, id);
        } else {
            index.remove(span, id);
        }
        if index.is_empty() {
            self.unreadable.remove(array);
        }
    }
}
