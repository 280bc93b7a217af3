//! The series that a commit or a task brings: whether they are well formed and protected.

use std::collections::BTreeMap;

use saltpan_proto::{
    Extent, ExtentId, HolderSet, Incarnation, NodeId, Piece, Result, Series, SeriesId, ShardKey,
    Source, Tile, TxnId,
};

use crate::arrays::Array;
use crate::budget::{StepBudget, TILE_STEPS};
use crate::index::spans::length;
use crate::nodes::Nodes;
use crate::outcomes::{Attempt, Outcomes, TxnState};
use crate::rules::verdicts::lists;
use crate::series::{Record, SeriesTable, check_shape, malformed};

/// A record's new series, each with its size, whether only scratch arrays use it, and their owner.
pub(crate) struct NewSeries(BTreeMap<SeriesId, (u64, bool, u32)>);

impl NewSeries {
    /// Checks that `pieces` ascend, end by `limit`, and lie inside new series.
    pub fn check_pieces(&mut self, pieces: &[Piece], limit: u64, array: &Array) -> Result<()> {
        let mut floor = 0;
        for Piece { bytes, source } in pieces {
            if bytes.is_empty() || bytes.start < floor || bytes.end > limit {
                return Err(malformed("its pieces are out of order or out of bounds"));
            }
            floor = bytes.end;
            self.check_source(*source, length(bytes), array)?;
        }
        Ok(())
    }

    /// Checks that `tiles` are well formed, and lie inside the array and inside new series.
    pub fn check_tiles(
        &mut self,
        tiles: &[Tile],
        array: &Array,
        budget: &StepBudget,
    ) -> Result<()> {
        let grid = array.map.live.grid();
        for tile in tiles {
            budget.spend(TILE_STEPS)?;
            if !grid.is_valid(tile, array.spec.bytes()) || grid.as_run(tile).is_some() {
                return Err(malformed("a tile is out of shape or out of bounds"));
            }
            self.check_source(tile.source, grid.source_len(tile), array)?;
        }
        Ok(())
    }

    /// Checks that `len` bytes from `source` on lie inside a new series.
    pub fn check_source(&mut self, source: Source, len: u64, array: &Array) -> Result<()> {
        if let Source::Series { id, offset } = source {
            let end = offset.saturating_add(len);
            match self.0.get_mut(&id) {
                Some((len, only_scratch, owner)) if end <= *len => {
                    (*only_scratch, *owner) =
                        (*only_scratch && array.spec.scratch, array.access.owner);
                }
                None if id.is_virtual() && end <= SeriesId::ZEROS_BYTES => {}
                _ => return Err(malformed("a piece lies outside its series")),
            }
        }
        Ok(())
    }

    /// Lets pieces lie in a series that the same transaction has staged already.
    pub fn allow(&mut self, series: &Series) {
        self.0.entry(series.id).or_insert((series.bytes(), true, 0));
    }

    pub fn is_scratch(&self, id: SeriesId) -> bool {
        self.0.get(&id).is_some_and(|&(_, scratch, _)| scratch)
    }

    pub fn owner(&self, id: SeriesId) -> u32 {
        self.0.get(&id).map_or(0, |&(.., owner)| owner)
    }
}

/// The parts of the directory that say whether new shards are safe.
#[derive(Clone, Copy)]
pub(crate) struct Protection<'a> {
    pub nodes: &'a Nodes,
    pub series: &'a SeriesTable,
    pub outcomes: &'a Outcomes,
}

/// The job that placed a series, if that is a [pack](TxnId::FIRST_PACK).
pub(crate) fn packer_of(series: &Series) -> Option<TxnId> {
    let holder = series.sets().first()?.holders.iter().flatten().next()?;
    Some(holder.placed_by).filter(|job| job.is_pack() && series.count() == 1)
}

impl Protection<'_> {
    /// The `txns` ascend, and are of one incarnation.
    pub fn check_new_series(self, txns: &[TxnId], all: &[Series]) -> Result<NewSeries> {
        let mut new = BTreeMap::new();
        for series in all {
            check_shape(series)?;
            // A shard that anyone else placed may have been called garbage already.
            let is_beside =
                |job: &TxnId| (job.node, job.incarnation) == (txns[0].node, txns[0].incarnation);
            let packer = packer_of(series).filter(is_beside);
            let mut holders = series.sets().iter().flat_map(|set| &set.holders).flatten();
            let placers = if packer.is_some() { packer.as_slice() } else { txns };
            if holders.any(|holder| placers.binary_search(&holder.placed_by).is_err()) {
                return Err(malformed("a shard was placed by another transaction"));
            }
            let is_repeated = new.insert(series.id, (series.bytes(), true, 0)).is_some();
            let is_another =
                |listed: &Record| packer.is_none() || listed.series.bytes() != series.bytes();
            if is_repeated
                || series.id.is_virtual()
                || self.series.get(series.id).is_some_and(is_another)
            {
                return Err(malformed("the id of a series is in use"));
            }
        }
        Ok(NewSeries(new))
    }

    /// Of `nodes`, those that do not serve in the incarnation that `incarnations` gives for them.
    pub fn stale(
        self,
        nodes: impl Iterator<Item = NodeId>,
        incarnations: &[(NodeId, Incarnation)],
    ) -> Vec<NodeId> {
        let mut good: BTreeMap<_, _> = nodes.map(|node| (node, None)).collect();
        // A node may be listed in two incarnations, if it came back while the transaction was open.
        for &(node, incarnation) in incarnations {
            if let Some(good) = good.get_mut(&node) {
                let serves =
                    self.nodes.is_alive(node, incarnation) && self.series.liveness().serves(node);
                *good = Some(serves && good.unwrap_or(true));
            }
        }
        good.into_iter().filter(|&(_, good)| good != Some(true)).map(|(node, _)| node).collect()
    }

    /// The shards or holders to replace, if the series are not safe to publish. The list is empty when
    /// they only need more holders, as when the pool has grown since they were placed, or a pack is unusable.
    pub fn unprotected(
        self,
        txns: &[TxnId],
        all: &[Series],
        new: &NewSeries,
        incarnations: &[(NodeId, Incarnation)],
    ) -> Option<Attempt> {
        let descriptor = |id: ExtentId| {
            all.iter().find(|series| series.id == id.series())?.descriptor(id.number())
        };
        if let Some(missing) = txns.iter().find_map(|&txn| self.find_missing(txn, descriptor)) {
            return Some(missing);
        }
        let stale =
            self.stale(all.iter().flat_map(Series::sets).flat_map(HolderSet::nodes), incarnations);
        let liveness = self.series.liveness();
        let has_too_few = |series: &Series| {
            let scratch = new.is_scratch(series.id);
            !series
                .sets()
                .iter()
                .all(|set| liveness.protects(set, scratch, |it| liveness.serves(it)))
        };
        // The record that lists a pack decides its job. If it is no longer listed, its shards are deleted.
        let is_unusable_pack = |series: &Series| {
            packer_of(series).is_some_and(|job| match self.series.get(series.id) {
                Some(listed) => has_too_few(&listed.series),
                None => {
                    self.outcomes.state(job) != TxnState::Undecided
                        || self.find_missing(job, descriptor).is_some()
                }
            })
        };
        let is_unsafe = all.iter().any(|series| has_too_few(series) || is_unusable_pack(series));
        (!stale.is_empty() || is_unsafe).then_some(Attempt::Stale(stale))
    }

    /// Turns down an attempt to publish extents, if it counts on a shard that has been lost.
    pub fn find_missing(
        self,
        txn: TxnId,
        descriptor: impl Fn(ExtentId) -> Option<Extent>,
    ) -> Option<Attempt> {
        let is_needed = |&(node, key): &(_, ShardKey)| {
            descriptor(key.name.extent).is_some_and(|extent| lists(&extent, node, key))
        };
        let missing: Vec<_> = self.series.missing_of(txn).filter(is_needed).collect();
        (!missing.is_empty()).then_some(Attempt::Missing(missing))
    }
}
