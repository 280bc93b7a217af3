//! The results of tasks: extents with other holders, and bytes in other series.

use itertools::Itertools;
use saltpan_proto::directory::{Archival, Remap};
use saltpan_proto::planted::Bug;
use saltpan_proto::release::Gate;
use saltpan_proto::{
    Error, Extent, ExtentId, Incarnation, NodeId, Piece, Result, Selection, Series, TxnId, Version,
};

use crate::Directory;
use crate::arrays::{Array, Edit};
use crate::budget::{StepBudget, steps_to_list};
use crate::commands::commit::check_disjoint;
use crate::outcomes::Attempt;
use crate::rules::verdicts::lists;
use crate::series::{check_shape, malformed};

impl Directory {
    /// Many nodes repair one series at once, so there is no version to compare. An extent is safe to
    /// move if every shard that it keeps is still listed, and it ends up with no fewer spares.
    pub(crate) fn relocate(
        &mut self,
        txn: TxnId,
        extents: Vec<Extent>,
        incarnations: &[(NodeId, Incarnation)],
    ) -> Result<Attempt> {
        let follows = |a: &Extent, b: &Extent| a.id < b.id && a.id.series() == b.id.series();
        if !extents.is_sorted_by(follows) {
            return Err(malformed("its extents are out of order"));
        }
        let mut moves = Vec::new();
        for new in extents {
            let Some((record, old)) = self.series.extent(new.id) else { continue };
            if (new.len, new.compressed_len) != (old.len, old.compressed_len) {
                return Err(malformed("it changes an extent's size"));
            }
            if new.shards().all(|(node, key)| key.placed_by == txn || lists(&old, node, key)) {
                moves.push((record, old, new));
            }
        }
        let Some(&(record, ..)) = moves.first() else {
            return Err(Error::refused("its extents have moved or gone since"));
        };
        let new: Vec<_> = moves.iter().map(|(.., new)| new.clone()).collect();
        check_shape(&Series::of(&new))?;
        let descriptor = |id: ExtentId| new.iter().find(|extent| extent.id == id).cloned();
        if let Some(missing) = self.protection().find_missing(txn, descriptor) {
            return Ok(missing);
        }
        let shards = || new.iter().flat_map(Extent::shards);
        let placed = shards().filter(|(_, key)| key.placed_by == txn).map(|(node, _)| node);
        let (mut stale, liveness) =
            (self.protection().stale(placed, incarnations), self.series.liveness());
        let wanted = liveness.wanted_spares(record.scratch);
        let loses_spares = |(_, old, new): &(_, Extent, Extent)| {
            liveness.spares_of(new) < liveness.spares_of(old).clamp(0, wanted)
        };
        if !stale.is_empty() || moves.iter().any(loses_spares) {
            let kept = shards().filter(|(_, key)| key.placed_by != txn).map(|(node, _)| node);
            stale.extend(kept.filter(|&node| !liveness.serves(node)).sorted().dedup());
            return Ok(Attempt::Stale(stale));
        }

        let (mut dropped, mut changes) = (Vec::new(), Vec::new());
        for (_, old, new) in moves {
            dropped.extend(old.shards().filter(|&(node, key)| !lists(&new, node, key)));
            changes.push(new);
        }
        self.series.set_holders(changes, Some(self.version));
        dropped.into_iter().for_each(|(node, key)| self.series.free_shard(node, key));
        Ok(Attempt::Published(Vec::new()))
    }

    fn check_archival(&self, array: &Array, archival: Archival, read_at: Version) -> Result<()> {
        let name = self.arrays.name(array.id);
        self.arrays.check_not_in_doubt(array.id, None)?;
        self.check_store_writer(archival.writer)?;
        if array.access.owner != archival.owner {
            Err(Error::permission_denied(format!("only its owner may archive array {name:?}")))
        } else if array.last_truncation > read_at {
            // Rows that were cut off and have come again carry no sign of that.
            Err(Error::refused(format!("array {name:?} has been shortened; archive it again")))
        } else if self.membership().format.allows(Gate::ArchivingBesideBatches)
            && !self.catalog.group_quotas.is_empty()
            && self.batches.stages_for(array.id)
        {
            // The batch has been credited with the flash that it will free, which this would free again.
            Err(Error::refused(format!(
                "a batch is writing array {name:?}; archive it once that has ended"
            )))
        } else {
            Ok(())
        }
    }

    pub(crate) fn remap(&mut self, remap: Remap, budget: &StepBudget) -> Result<Attempt> {
        let Remap { txn, array: id, read_at, pieces, tiles, series, incarnations, archival } =
            remap;
        budget.spend(steps_to_list(&series))?;
        let array = self.arrays.existing(id).map_err(|gone| Error::refused(gone.to_string()))?;
        if array.target.is_some() {
            return Err(malformed("it compacts a staging array"));
        } else if array.is_being_published() {
            return Ok(Attempt::Busy);
        }
        let read_at = array.last_shown_by(read_at);
        if let Some(archival) = archival {
            self.check_archival(array, archival, read_at)?;
            // No overlay may hide external bytes.
            if array.has_overlay() {
                return Ok(self.merge_to_stage(txn, id));
            }
        }
        let mut new = self.protection().check_new_series(&[txn], &series)?;
        new.check_pieces(&pieces, array.spec.bytes(), array)?;
        new.check_tiles(&tiles, array, budget)?;
        array.map.charge_for_remap(&pieces, budget)?;
        let grid = array.map.live.grid();
        check_disjoint(grid, pieces.iter().map(|it| it.bytes.clone()), tiles.iter(), budget)?;
        if read_at >= self.version {
            return Err(malformed("it read a version that does not exist"));
        }
        if let Some(unprotected) =
            self.protection().unprotected(&[txn], &series, &new, &incarnations)
        {
            return Ok(unprotected);
        }
        let is_unwritten = |piece: &Piece| {
            let selection = Selection::contiguous(piece.bytes.clone());
            array.last_write <= read_at
                || array.stamps_after(read_at, &selection, budget).next().is_none()
                || Bug::SwapOverWrites.is_planted()
        };
        let (unchanged, others): (Vec<_>, Vec<_>) =
            pieces.into_iter().partition(|it| archival.is_some() && is_unwritten(it));
        // A hole that was mapped to the store would count as written, and could not be told from data.
        let has_no_hole = |piece: &Piece| {
            let mapped = array.map.live.under(&grid.tile_of_run(piece), budget);
            mapped.bytes == piece.bytes.end - piece.bytes.start
        };
        let (whole, sparse): (Vec<_>, Vec<_>) = unchanged.into_iter().partition(has_no_hole);
        budget.check()?;
        let [whole, sparse, others] = [whole, sparse, others].map(Piece::joined);
        let (pieces, written) =
            ([&whole[..], &sparse, &others].concat(), array.last_write.min(read_at));
        let rewritten = pieces.iter().map(|it| grid.tile_of_run(it)).chain(tiles.iter().cloned());
        let followers = self.followers(array, rewritten, read_at);
        if !self.shares().has_room_to_remap(array, &pieces, &series, tiles.len()) {
            return Ok(Attempt::Crowded);
        } else if array.map.live.tiles().len() > 0 {
            let runs = pieces.iter().map(|piece| grid.tile_of_run(piece));
            let cutters: Vec<_> = runs.chain(tiles.iter().cloned()).collect();
            let Some(steps) = self.split_along_all(id, &cutters, true, budget)? else {
                return Ok(Attempt::Crowded);
            };
            // It also looks at what it replaces, to see whether that has changed.
            budget.spend(2 * steps)?;
        }

        let ids = self.list(series, &new);
        let mut edit = Edit::new(id, self.version, &mut self.series);
        self.arrays.update(id, |array| {
            whole
                .iter()
                .for_each(|piece| array.map.remap_whole(&mut edit, piece, Version(0)..written));
            let now = edit.version;
            sparse.iter().for_each(|piece| array.map.remap_unwritten(&mut edit, piece, now));
            others.iter().for_each(|piece| match archival {
                // What stayed might rest on a file or a store that its owner is about to retire.
                Some(_) => array.map.remap_unwritten(&mut edit, piece, read_at),
                None => array.map.remap(&mut edit, piece, read_at),
            });
            tiles.iter().for_each(|tile| array.map.remap_tile(&mut edit, tile, read_at));
            array.open_epoch(edit.version);
        });
        self.follow(id, followers);
        ids.into_iter().for_each(|id| self.series.remove_if_unused(id));
        Ok(Attempt::Published(Vec::new()))
    }
}
