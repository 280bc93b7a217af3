//! What each node should have on its flash, what it may delete, and what it should give back.

use itertools::Itertools;
use saltpan_proto::directory::{NodeState, SeriesVerdict, Verdict};
use saltpan_proto::{Extent, Holder, NodeId, SeriesKey, ShardKey, TxnId};

use crate::nodes::Nodes;
use crate::outcomes::Outcomes;
use crate::series::{Record, SeriesTable};

const HOLDINGS_PAGE: usize = 4096;

/// The parts of the directory that say which shards are needed.
#[derive(Clone, Copy)]
pub(crate) struct Verdicts<'a> {
    pub nodes: &'a Nodes,
    pub series: &'a SeriesTable,
    pub outcomes: &'a Outcomes,
}

impl Verdicts<'_> {
    pub fn holdings(self, node: NodeId, after: Option<SeriesKey>) -> Vec<SeriesKey> {
        let keys_of = |Record { series, .. }: &Record| {
            let holders = series.sets().iter().flat_map(|set| &set.holders).flatten();
            let own = holders.filter(|holder| holder.node == node);
            own.map(|it| SeriesKey { series: series.id, placed_by: it.placed_by }).sorted().dedup()
        };
        let records = self.series.held_by(node, after.map(|key| key.series).unwrap_or_default());
        records.flat_map(keys_of).filter(|&key| Some(key) > after).take(HOLDINGS_PAGE).collect()
    }

    pub fn listed_shards(self, node: NodeId, key: SeriesKey) -> Vec<ShardKey> {
        let listed = |it: &Record| it.series.shards_on(node, key.placed_by).collect();
        self.series.get(key.series).map(listed).unwrap_or_default()
    }

    /// A shard is published only by the command that commits whoever placed it. So once that can no
    /// longer happen, the shards of a series that does not exist are garbage.
    pub fn series_verdict(self, node: NodeId, key: SeriesKey) -> SeriesVerdict {
        match self.series.get(key.series) {
            Some(it) => {
                SeriesVerdict::Listed(SeriesKey::digest(it.series.shards_on(node, key.placed_by)))
            }
            None if self.is_closed(key.placed_by) => SeriesVerdict::Garbage,
            None => SeriesVerdict::Undecided,
        }
    }

    /// Likewise one that is not listed is garbage, unless it may be a last copy.
    pub fn verdict(self, node: NodeId, key: ShardKey) -> Verdict {
        let found = self.series.extent(key.name.extent);
        if found.as_ref().is_some_and(|(_, extent)| lists(extent, node, key)) {
            Verdict::Listed
        } else if self.with_found(node, key).is_some() {
            Verdict::Wanted
        } else if found.is_some_and(|(record, extent)| self.may_need(record, &extent, key)) {
            Verdict::Undecided
        } else if self.is_closed(key.placed_by) {
            Verdict::Garbage
        } else {
            Verdict::Undecided
        }
    }

    /// Whether a transaction needs no shard that it has not published, and never will.
    pub fn is_closed(self, txn: TxnId) -> bool {
        let incarnation_ended = txn.incarnation <= self.nodes.last_incarnation(txn.node)
            && !self.nodes.is_alive(txn.node, txn.incarnation);
        let is_kept =
            self.nodes.lapse(txn.node).is_some_and(|it| it.keeps_shards_from <= txn.incarnation);
        (incarnation_ended && !is_kept) || self.outcomes.is_closed(txn)
    }

    /// The shard's extent with `node` as one more holder, if it is lost and that would help. The bytes
    /// are right whatever the disk's age, since a name stands for the same bytes for ever.
    pub fn with_found(self, node: NodeId, key: ShardKey) -> Option<Extent> {
        let (_, mut extent) = self.series.extent(key.name.extent)?;
        let is_away = |node| {
            matches!(self.nodes.state(node), None | Some(NodeState::Down | NodeState::Drained))
                || self.nodes.is_programs_only(node)
        };
        if self.series.liveness().spares_of(&extent) >= 0
            || is_away(node)
            || extent.shards().any(|(holder, _)| holder == node)
        {
            return None;
        }
        let places = extent.holders.iter().enumerate().filter(|&(position, holder)| {
            extent.shard_name(position) == key.name
                && holder.is_none_or(|holder| is_away(holder.node))
        });
        let (position, _) = places.min_by_key(|(_, holder)| holder.is_some())?;
        extent.holders[position] = Some(Holder { node, placed_by: key.placed_by });
        Some(extent)
    }

    /// Whether an unlisted shard must be kept: its extent is lost, or the shard has no replacement
    /// yet, and one more loss could make it a last copy.
    fn may_need(self, record: &Record, extent: &Extent, key: ShardKey) -> bool {
        let liveness = self.series.liveness();
        let is_its_place = |position| extent.shard_name(position) == key.name;
        let mut places = extent.holders.iter().enumerate().filter(|&(at, _)| is_its_place(at));
        let left = liveness.spares_of(extent);
        left < 0
            || (left < liveness.wanted_spares(record.scratch)
                && places.any(|(_, holder)| holder.is_none_or(|it| !liveness.serves(it.node))))
    }
}

pub(crate) fn lists(extent: &Extent, node: NodeId, key: ShardKey) -> bool {
    extent.shards().any(|shard| shard == (node, key))
}
