//! Keeping each node's flash and the directory's list of it in step: what it should have, what it may
//! delete, what it has lost, and what a disk that has returned can give back.

use std::collections::BTreeMap;

use itertools::Itertools;
use saltpan_proto::directory::{NodeState, SeriesVerdict, Verdict};
use saltpan_proto::{Extent, ExtentId, Holder, NodeId, SeriesKey, ShardKey, TxnId};

use crate::Directory;
use crate::decide::Attempt;
use crate::outcomes::Fate;
use crate::series::Record;

const HOLDINGS_PAGE: usize = 4096;

impl Directory {
    pub(crate) fn holdings(&self, node: NodeId, after: Option<SeriesKey>) -> Vec<SeriesKey> {
        let keys_of = |Record { series, .. }: &Record| {
            let holders = series.sets().iter().flat_map(|set| &set.holders).flatten();
            let own = holders.filter(|holder| holder.node == node);
            own.map(|it| SeriesKey { series: series.id, placed_by: it.placed_by }).sorted().dedup()
        };
        let records = self.series.held_by(node, after.map(|key| key.series).unwrap_or_default());
        records.flat_map(keys_of).filter(|&key| Some(key) > after).take(HOLDINGS_PAGE).collect()
    }

    pub(crate) fn listed_shards(&self, node: NodeId, key: SeriesKey) -> Vec<ShardKey> {
        let listed = |it: &Record| it.series.shards_on(node, key.placed_by).collect();
        self.series.get(key.series).map(listed).unwrap_or_default()
    }

    /// A shard is published only by the command that commits whoever placed it. So once that can no
    /// longer happen, the shards of a series that does not exist are garbage.
    pub(crate) fn series_verdict(&self, node: NodeId, key: SeriesKey) -> SeriesVerdict {
        match self.series.get(key.series) {
            Some(it) => {
                SeriesVerdict::Listed(SeriesKey::digest(it.series.shards_on(node, key.placed_by)))
            }
            None if self.is_closed(key.placed_by) => SeriesVerdict::Garbage,
            None => SeriesVerdict::Undecided,
        }
    }

    /// Likewise one that is not listed is garbage, unless it may be a last copy.
    pub(crate) fn verdict(&self, node: NodeId, key: ShardKey) -> Verdict {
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
    fn is_closed(&self, txn: TxnId) -> bool {
        let incarnation_ended = txn.incarnation <= self.nodes.last_incarnation(txn.node)
            && !self.nodes.is_alive(txn.node, txn.incarnation);
        incarnation_ended || self.outcomes.is_closed(txn)
    }

    /// Unlists shards that their holder no longer has. They are not freed: an order to delete one
    /// could arrive after its disk has come back.
    pub(crate) fn lose_shards(&mut self, node: NodeId, shards: &[ShardKey]) {
        let mut changed = BTreeMap::new();
        for &key in shards {
            if self.outcomes.fate(key.placed_by) == Fate::Undecided {
                self.series.note_missing(node, key);
            }
            if let Some((record, mut extent)) = self.series.extent(key.name.extent)
                && lists(&extent, node, key)
            {
                extent.holders.iter_mut().for_each(|it| _ = it.take_if(|it| it.node == node));
                let shares_domain = record.sharing_domain.contains(&extent.id.number());
                changed.insert(extent.id, (extent, shares_domain));
            }
        }
        self.set_holders(changed);
    }

    pub(crate) fn take_back(&mut self, node: NodeId, shards: &[ShardKey]) {
        // Repair may since have used this node's domain. The bytes come first.
        let found = shards.iter().filter_map(|&key| self.with_found(node, key)).map(|extent| {
            let shares_domain = self.nodes.holder_sharing_domain(&extent).is_some();
            (extent.id, (extent, shares_domain))
        });
        self.set_holders(found.collect());
    }

    fn set_holders(&mut self, extents: BTreeMap<ExtentId, (Extent, bool)>) {
        for (_, of_series) in &extents.into_values().chunk_by(|(extent, _)| extent.id.series()) {
            self.series.set_holders(of_series.collect(), None);
        }
    }

    /// Turns down an attempt to publish extents, if it counts on a shard that has been lost.
    pub(crate) fn find_missing(
        &self,
        txn: TxnId,
        descriptor: impl Fn(ExtentId) -> Option<Extent>,
    ) -> Option<Attempt> {
        let is_needed = |&(node, key): &(_, ShardKey)| {
            descriptor(key.name.extent).is_some_and(|extent| lists(&extent, node, key))
        };
        let missing: Vec<_> = self.series.missing_of(txn).filter(is_needed).collect();
        (!missing.is_empty()).then_some(Attempt::Missing(missing))
    }

    /// The shard's extent with `node` as one more holder, if it is lost and that would help. The bytes
    /// are right whatever the disk's age, since a name stands for the same bytes for ever.
    fn with_found(&self, node: NodeId, key: ShardKey) -> Option<Extent> {
        let (_, mut extent) = self.series.extent(key.name.extent)?;
        let is_away = |node| {
            matches!(self.nodes.state(node), None | Some(NodeState::Down | NodeState::Drained))
        };
        if self.series.standing().spares_of(&extent) >= 0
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
    fn may_need(&self, record: &Record, extent: &Extent, key: ShardKey) -> bool {
        let standing = self.series.standing();
        let is_its_place = |position| extent.shard_name(position) == key.name;
        let mut places = extent.holders.iter().enumerate().filter(|&(at, _)| is_its_place(at));
        let left = standing.spares_of(extent);
        left < 0
            || (left < standing.wanted_spares(record.scratch)
                && places.any(|(_, holder)| holder.is_none_or(|it| !standing.serves(it.node))))
    }
}

pub(crate) fn lists(extent: &Extent, node: NodeId, key: ShardKey) -> bool {
    extent.shards().any(|shard| shard == (node, key))
}
