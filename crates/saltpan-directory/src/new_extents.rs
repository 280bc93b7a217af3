//! The extents that a commit or a chore brings: whether they are well formed and protected.

use std::collections::BTreeMap;

use saltpan_proto::{Extent, ExtentId, Life, NodeId, Piece, Result, Source, Tile, TxnId};

use crate::Directory;
use crate::arrays::Array;
use crate::budget::{Budget, TILE_STEPS};
use crate::decide::Attempt;
use crate::extents::{check_shape, malformed};
use crate::spans::length;

/// A record's new extents, each with its size and whether only scratch arrays use it.
pub(crate) struct NewExtents(BTreeMap<ExtentId, (u64, bool)>);

impl NewExtents {
    /// Checks that `pieces` ascend, end by `limit`, and lie inside new extents.
    pub fn check_pieces(&mut self, pieces: &[Piece], limit: u64, scratch: bool) -> Result<()> {
        let mut floor = 0;
        for Piece { bytes, source } in pieces {
            if bytes.is_empty() || bytes.start < floor || bytes.end > limit {
                return Err(malformed("its pieces are out of order or out of bounds"));
            }
            floor = bytes.end;
            self.check_source(*source, length(bytes), scratch)?;
        }
        Ok(())
    }

    /// Checks that `tiles` are well formed, and lie inside the array and inside new extents.
    pub fn check_tiles(&mut self, tiles: &[Tile], array: &Array, budget: &Budget) -> Result<()> {
        let grid = array.map.live.grid();
        for tile in tiles {
            budget.spend(TILE_STEPS)?;
            if !grid.is_valid(tile, array.spec.bytes()) || grid.as_run(tile).is_some() {
                return Err(malformed("a tile is out of shape or out of bounds"));
            }
            self.check_source(tile.source, grid.source_len(tile), array.spec.scratch)?;
        }
        Ok(())
    }

    fn check_source(&mut self, source: Source, len: u64, scratch: bool) -> Result<()> {
        if let Source::Extent { id, offset } = source {
            let end = offset.saturating_add(len);
            match self.0.get_mut(&id) {
                Some((len, only_scratch)) if end <= *len => *only_scratch &= scratch,
                None if id == ExtentId::ZEROS && end <= ExtentId::ZEROS_BYTES => {}
                _ => return Err(malformed("a piece lies outside its extents")),
            }
        }
        Ok(())
    }

    /// Lets pieces lie in an extent that the same transaction has staged already.
    pub fn allow(&mut self, extent: &Extent) {
        self.0.entry(extent.id).or_insert((extent.len, true));
    }

    fn is_scratch(&self, id: ExtentId) -> bool {
        self.0.get(&id).is_some_and(|&(_, scratch)| scratch)
    }
}

impl Directory {
    pub(crate) fn check_new_extents(&self, txn: TxnId, extents: &[Extent]) -> Result<NewExtents> {
        let mut new = BTreeMap::new();
        for extent in extents {
            check_shape(extent)?;
            // A shard that anyone else placed may have been called garbage already.
            if extent.holders.iter().flatten().any(|holder| holder.placed_by != txn) {
                return Err(malformed("a shard was placed by another transaction"));
            }
            let repeated = new.insert(extent.id, (extent.len, true)).is_some();
            if repeated || extent.id == ExtentId::ZEROS || self.extents.get(extent.id).is_some() {
                return Err(malformed("an extent's id is in use"));
            }
        }
        Ok(NewExtents(new))
    }

    /// Of `nodes`, those that do not serve in the life that `lives` gives for them.
    pub(crate) fn stale(
        &self,
        nodes: impl Iterator<Item = NodeId>,
        lives: &[(NodeId, Life)],
    ) -> Vec<NodeId> {
        let mut good: BTreeMap<_, _> = nodes.map(|node| (node, None)).collect();
        // A node may be listed in two lives, if it came back while the transaction was open.
        for &(node, life) in lives {
            if let Some(good) = good.get_mut(&node) {
                let serves =
                    self.nodes.is_alive(node, life) && self.extents.standing().serves(node);
                *good = Some(serves && good.unwrap_or(true));
            }
        }
        good.into_iter().filter(|&(_, good)| good != Some(true)).map(|(node, _)| node).collect()
    }

    /// The shards or holders to replace, if the extents are not safe to publish. The list is empty when
    /// they only need more holders, as when the pool has grown since they were placed.
    pub(crate) fn unprotected(
        &self,
        extents: &[Extent],
        new: &NewExtents,
        lives: &[(NodeId, Life)],
    ) -> Option<Attempt> {
        if let Some(missing) = self.find_missing(extents) {
            return Some(missing);
        }
        let holders = extents.iter().flat_map(Extent::shards).map(|(node, _)| node);
        let stale = self.stale(holders, lives);
        let standing = self.extents.standing();
        let too_few = |extent: &Extent| {
            standing.spares_left(extent) < standing.wanted_spares(new.is_scratch(extent.id))
        };
        (!stale.is_empty() || extents.iter().any(too_few)).then_some(Attempt::Stale(stale))
    }

    pub(crate) fn stage(&mut self, extents: Vec<Extent>, new: &NewExtents) -> Vec<ExtentId> {
        let ids = extents.iter().map(|extent| extent.id).collect();
        for extent in extents {
            let scratch = new.is_scratch(extent.id);
            self.extents.stage(extent, scratch, self.version);
        }
        ids
    }
}
