//! Which extents are short of holders or unreadable, given which nodes serve.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltpan_proto::{ArrayId, Extent, ExtentId, HolderSet, NodeId, SeriesId, TOLERATED_LOSSES};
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
    /// The members that share a failure domain, each with the first of that domain. Empty in a pool of
    /// under three domains, where nodes count in their place.
    #[serde(skip)]
    pub domains: BTreeMap<NodeId, NodeId>,
}

impl Liveness {
    pub fn serves(&self, node: NodeId) -> bool {
        self.serving.contains(&node)
    }

    /// How many losses an extent should survive in a pool of this size.
    pub fn wanted_spares(&self, scratch: bool) -> i16 {
        if scratch { 0 } else { self.spares }
    }

    /// How many spares repair gives a set: the wanted ones, or all of a layout that has more than is promised.
    pub fn spares_to_restore(&self, set: &HolderSet, scratch: bool) -> i16 {
        let spare = set.layout.spare;
        if spare > TOLERATED_LOSSES { spare.into() } else { self.wanted_spares(scratch) }
    }

    /// How many more losses the extents on a set can take. Negative if they have had too many.
    pub fn spares_left(&self, set: &HolderSet) -> i16 {
        set.spares(|node| self.serves(node))
    }

    /// Whether the extents on a set could be committed, given which of their holders count.
    pub fn protects(
        &self,
        set: &HolderSet,
        scratch: bool,
        counts: impl Fn(NodeId) -> bool,
    ) -> bool {
        let domains = set.nodes().filter(|&node| counts(node)).map(|node| self.domain_of(node));
        set.layout.is_protected(self.wanted_spares(scratch) as u8, domains)
    }

    /// [`Self::spares_left`] for one extent.
    pub fn spares_of(&self, extent: &Extent) -> i16 {
        extent.spares(|node| self.serves(node))
    }

    pub fn leaving_holder(&self, set: &HolderSet) -> Option<NodeId> {
        set.nodes().find(|node| self.leaving.contains(node))
    }

    /// Names a node's failure domain.
    pub fn domain_of(&self, node: NodeId) -> NodeId {
        self.domains.get(&node).copied().unwrap_or(node)
    }

    /// The holders that are in the failure domain of an earlier one. With any of those, the loss of
    /// two domains is the loss of three shards.
    pub fn sharing_holders(&self, set: &HolderSet) -> impl Iterator<Item = NodeId> {
        let mut taken = BTreeSet::new();
        set.nodes().filter(move |node| self.domains.get(node).is_some_and(|it| !taken.insert(it)))
    }

    pub fn shares_domain(&self, set: &HolderSet) -> bool {
        self.sharing_holders(set).next().is_some()
    }

    pub fn differs(&self, other: &Self, node: NodeId) -> bool {
        self.serves(node) != other.serves(node)
            || self.leaving.contains(&node) != other.leaving.contains(&node)
            || self.domain_of(node) != other.domain_of(node)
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
    /// The bytes of wide stripes that are not under-protected, but lack a holder.
    pub lost_third_parity_bytes: u64,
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
        let state = |set| {
            let left = liveness.spares_left(set);
            let is_short = left < wanted || (wanted > 0 && liveness.shares_domain(set));
            // A stripe with three parities keeps the promise after one loss, but is repaired all the same.
            let lacks_holder = left < liveness.spares_to_restore(set, record.scratch);
            (left, is_short, lacks_holder || liveness.leaving_holder(set).is_some())
        };
        if series.sets().iter().map(state).all(|(_, is_short, must_move)| !is_short && !must_move) {
            return;
        }
        let states: Vec<_> = series.sets().iter().map(state).collect();
        let beyond_repair = series.sets_beyond_repair(|node| liveness.serves(node));
        let (mut exposed_bytes, mut salvageable_bytes, mut steps) = (0, 0, BTreeSet::new());
        let mut thinned_bytes = 0;
        for extent in series.extents() {
            let (left, is_short, must_move) = states[extent.set_number];
            if let Some(present) = &beyond_repair[extent.set_number] {
                let lost_bytes: u64 = extent.lost(present).map(|lost| length(&lost)).sum();
                salvageable_bytes += extent.plain_len() - lost_bytes;
            } else if is_short || must_move {
                exposed_bytes += if is_short { extent.plain_len() } else { 0 };
                if !is_short && left < liveness.spares_to_restore(extent.set, record.scratch) {
                    thinned_bytes += extent.plain_len();
                }
                if steps.insert(Record::step_key(&extent)) {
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
            self.lost_third_parity_bytes += thinned_bytes;
            self.under_protected_bytes += bytes;
            self.under_protected.extend((bytes > 0).then_some((series.id, bytes)));
        } else {
            self.lost_third_parity_bytes -= thinned_bytes;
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
