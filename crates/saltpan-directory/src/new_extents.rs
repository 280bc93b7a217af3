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
            let held = self.extents.held_for(txn, extent.id);
            if extent.group().is_some() {
                if held.is_none_or(|held| held.len != extent.len) {
                    return Err(malformed("an extent is in a group that was not sealed for it"));
                }
            // A shard that anyone else placed may have been called garbage already.
            } else if extent.holders.iter().flatten().any(|holder| holder.placed_by != txn) {
                return Err(malformed("a shard was placed by another transaction"));
            }
            let repeated = new.insert(extent.id, (extent.len, true)).is_some();
            if repeated || (held.is_none() && self.is_in_use(extent.id)) {
                return Err(malformed("an extent's id is in use"));
            }
        }
        Ok(NewExtents(new))
    }

    pub(crate) fn is_in_use(&self, id: ExtentId) -> bool {
        id == ExtentId::ZEROS
            || self.extents.get(id).is_some()
            || self.extents.sharing(id).next().is_some()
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
        let (members, alone): (Vec<_>, Vec<_>) =
            extents.iter().partition(|it| it.group().is_some());
        let holders = alone.iter().flat_map(|extent| extent.shards()).map(|(node, _)| node);
        let mut stale = self.stale(holders, lives);
        stale.extend(members.into_iter().flat_map(|member| self.failed_in_group(member)));
        stale.sort_unstable();
        stale.dedup();
        let standing = self.extents.standing();
        let too_few = |extent: &Extent| {
            standing.spares_left(extent) < standing.wanted_spares(new.is_scratch(extent.id))
        };
        (!stale.is_empty() || extents.iter().any(too_few)).then_some(Attempt::Stale(stale))
    }

    /// The holders that a member's writer must not count on, if the extent is short of spares. The
    /// directory has followed its shards since the seal, so the writer's word on them is not needed.
    fn failed_in_group(&self, member: &Extent) -> Vec<NodeId> {
        let standing = self.extents.standing();
        let held = self.extents.get(member.id).map(|record| &record.extent);
        let Some(held) = held.filter(|it| standing.spares_left(it) < standing.wanted_spares(false))
        else {
            return Vec::new();
        };
        let is_good = |shard: &(NodeId, _)| {
            standing.serves(shard.0) && held.shards().any(|listed| listed == *shard)
        };
        member.shards().filter(|shard| !is_good(shard)).map(|(node, _)| node).collect()
    }

    pub(crate) fn stage(&mut self, extents: Vec<Extent>, new: &NewExtents) -> Vec<ExtentId> {
        let ids = extents.iter().map(|extent| extent.id).collect();
        for mut extent in extents.into_iter().filter(|extent| extent.group().is_none()) {
            // Its writer has protected it anew, by itself, after it was sealed in a group.
            if let Some(held) = self.extents.get(extent.id) {
                extent.generation = held.extent.generation.wrapping_add(1);
                self.extents.remove(extent.id);
            }
            let scratch = new.is_scratch(extent.id);
            self.extents.stage(extent, scratch, self.version);
        }
        ids
    }
}
