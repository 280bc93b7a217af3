//! The results of chores: extents with other holders, and bytes in other extents.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::Remap;
use saltpan_proto::{Error, Extent, Life, NodeId, Result, Source, TxnId};

use crate::Directory;
use crate::arrays::{Edit, joined};
use crate::budget::{Budget, EXTENT_STEPS};
use crate::decide::Attempt;
use crate::extents::{check_shape, malformed};

impl Directory {
    pub(crate) fn relocate(
        &mut self,
        txn: TxnId,
        extent: Extent,
        lives: &[(NodeId, Life)],
    ) -> Result<Attempt> {
        check_shape(&extent)?;
        let record = self.extents.get(extent.id);
        let Some(record) = record.filter(|record| record.extent.generation == extent.generation)
        else {
            return Err(Error::Refused(format!("extent {} has moved or gone since", extent.id)));
        };
        let present: BTreeSet<_> = record.extent.shards().collect();
        let (placed, kept): (Vec<_>, Vec<_>) =
            extent.shards().partition(|(_, key)| key.placed_by == txn);
        if (extent.len, extent.compressed_len) != (record.extent.len, record.extent.compressed_len)
            || kept.iter().any(|shard| !present.contains(shard))
        {
            return Err(malformed(
                "it changes an extent's size, or lists a shard that is not there",
            ));
        }
        if let Some(missing) = self.find_missing(std::slice::from_ref(&extent)) {
            return Ok(missing);
        }
        let mut stale = self.stale(placed.iter().map(|&(node, _)| node), lives);
        // A move may leave an extent short of spares, but never shorter than it found it.
        let standing = self.extents.standing();
        let wanted = standing.wanted_spares(record.scratch);
        let floor = standing.spares_left(&record.extent).clamp(0, wanted);
        if stale.is_empty() && standing.spares_left(&extent) >= floor {
            let shares_domain =
                record.shares_domain && self.nodes.holder_sharing_domain(&extent).is_some();
            self.extents.replace(extent, shares_domain, self.version);
            return Ok(Attempt::Published(Vec::new()));
        }
        stale.extend(kept.iter().map(|&(node, _)| node).filter(|&node| !standing.serves(node)));
        Ok(Attempt::Stale(stale))
    }

    pub(crate) fn remap(&mut self, remap: Remap, budget: &Budget) -> Result<Attempt> {
        let Remap { txn, array: id, read_at, pieces, tiles, extents, lives } = remap;
        budget.spend(extents.len() as u64 * EXTENT_STEPS)?;
        let array = self.arrays.existing(id).map_err(|gone| Error::Refused(gone.to_string()))?;
        if array.target.is_some() {
            return Err(malformed("it compacts a staging array"));
        } else if array.is_being_published() {
            return Ok(Attempt::Busy);
        }
        let read_at = array.last_shown_by(read_at);
        let mut new = self.check_new_extents(txn, &extents)?;
        new.check_pieces(&pieces, array.spec.bytes(), array.spec.scratch)?;
        new.check_tiles(&tiles, array, budget)?;
        array.map.charge_for_remap(&pieces, budget)?;
        let tile_entries =
            array.map.charge_for_tiles([(&pieces[..], &tiles[..])].into_iter(), budget)?;
        if read_at >= self.version {
            return Err(malformed("it read a version that does not exist"));
        }
        if let Some(unprotected) = self.unprotected(&extents, &new, &lives) {
            return Ok(unprotected);
        }
        let pieces = joined(pieces);
        if !self.has_room_to_remap(array, &pieces, &extents, tile_entries) {
            return Ok(Attempt::Crowded);
        }

        let mut outdated_bytes: BTreeMap<_, u64> =
            self.stage(extents, &new).into_iter().map(|extent| (extent, 0)).collect();
        let mut edit = Edit { array: id, version: self.version, extents: &mut self.extents };
        self.arrays.update(id, |array| {
            let mut note = |source: Source, outdated| {
                if let Some(extent) = source.extent() {
                    *outdated_bytes.entry(extent).or_default() += outdated;
                }
            };
            pieces.iter().for_each(|it| note(it.source, array.map.remap(&mut edit, it, read_at)));
            tiles
                .iter()
                .for_each(|it| note(it.source, array.map.remap_tile(&mut edit, it, read_at)));
            array.open_epoch(edit.version);
        });
        for (extent, outdated) in outdated_bytes {
            self.extents.publish(extent, Some(outdated));
        }
        Ok(Attempt::Published(Vec::new()))
    }
}
