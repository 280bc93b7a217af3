//! Which extents are short of holders or unreadable, given which nodes serve.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltpan_proto::{ArrayId, Extent, ExtentId, HolderSet, NodeId, SeriesId};
use serde::{Deserialize, Serialize};

use super::record::Record;
use crate::index::sets::set_member;
use crate::index::spans::{SpanIndex, length};

/// As much of the membership as the health of an extent depends on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Liveness {
    pub serving: BTreeSet<NodeId>,
    /// Those with a drain under way.
    pub leaving: BTreeSet<NodeId>,
    /// How many losses a pool of this size can promise to survive.
    pub spares: i16,
}

impl Liveness {
    pub fn serves(&self, node: NodeId) -> bool {
        self.serving.contains(&node)
    }

    /// How many losses an extent should survive in a pool of this size.
    pub fn wanted_spares(&self, scratch: bool) -> i16 {
        if scratch { 0 } else { self.spares }
    }

    /// How many more losses the extents on a set can take. Negative if they have had too many.
    pub fn spares_left(&self, set: &HolderSet) -> i16 {
        set.spares(|node| self.serves(node))
    }

    /// Likewise for one extent.
    pub fn spares_of(&self, extent: &Extent) -> i16 {
        extent.spares(|node| self.serves(node))
    }

    pub fn leaving_holder(&self, set: &HolderSet) -> Option<NodeId> {
        set.nodes().find(|node| self.leaving.contains(node))
    }

    pub fn differs(&self, other: &Self, node: NodeId) -> bool {
        self.serves(node) != other.serves(node)
            || self.leaving.contains(&node) != other.leaving.contains(&node)
    }
}

/// What follows from each record and the nodes' liveness.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Health {
    /// The first extent of each [step](Record::step_from) that is readable and needs other holders, by
    /// how many more losses it can take.
    pub needing_repair: BTreeSet<(i16, ExtentId)>,
    pub under_protected_bytes: u64,
    /// Each series's part of those.
    pub under_protected: BTreeMap<SeriesId, u64>,
    /// The series that have an extent with too few shards to read every byte,
    pub damaged: BTreeSet<SeriesId>,
    /// by where arrays use them,
    pub unreadable: BTreeMap<ArrayId, SpanIndex<SeriesId>>,
    /// and those in which such an extent still has a readable data shard.
    pub partly_readable: BTreeSet<SeriesId>,
}

impl Health {
    /// Adds or removes what `record` contributes.
    pub fn count(&mut self, record: &Record, liveness: &Liveness, add: bool) {
        let (series, wanted) = (&record.series, liveness.wanted_spares(record.scratch));
        let state = |set| (liveness.spares_left(set), liveness.leaving_holder(set).is_some());
        let is_well = |(left, is_leaving): (i16, bool)| left >= wanted && !is_leaving;
        if record.sharing_domain.is_empty() && series.sets().iter().map(state).all(is_well) {
            return;
        }
        let states: Vec<_> = series.sets().iter().map(state).collect();
        let beyond_repair = series.sets_beyond_repair(|node| liveness.serves(node));
        let (mut exposed_bytes, mut salvageable_bytes, mut steps) = (0, 0, BTreeSet::new());
        for extent in series.extents() {
            let (left, is_leaving) = states[extent.set_number];
            let is_short = left < wanted || record.sharing_domain.contains(&extent.number);
            if let Some(present) = &beyond_repair[extent.set_number] {
                let lost_bytes: u64 = extent.lost(present).map(|lost| length(&lost)).sum();
                salvageable_bytes += extent.plain_len() - lost_bytes;
            } else if is_short || is_leaving {
                exposed_bytes += if is_short { extent.plain_len() } else { 0 };
                if steps.insert(record.step_key(&extent)) {
                    let first = series.id.extent(extent.number);
                    set_member(&mut self.needing_repair, (left, first), add);
                }
            }
        }
        if beyond_repair.iter().any(Option::is_some) {
            set_member(&mut self.damaged, series.id, add);
            set_member(&mut self.partly_readable, series.id, add && salvageable_bytes > 0);
            self.count_uses(series.id, &record.uses, add);
        }
        let bytes = exposed_bytes + salvageable_bytes;
        if add {
            self.under_protected_bytes += bytes;
            self.under_protected.extend((bytes > 0).then_some((series.id, bytes)));
        } else {
            self.under_protected_bytes -= bytes;
            self.under_protected.remove(&series.id);
        }
    }

    /// Adds or removes the places where arrays use a damaged series.
    pub(super) fn count_uses(&mut self, id: SeriesId, uses: &[(ArrayId, Range<u64>)], add: bool) {
        for (array, span) in uses {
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
}
