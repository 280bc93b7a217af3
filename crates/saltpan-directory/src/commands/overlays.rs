//! Commits that cross the entries under them, as a job's tiles cross the slabs of the sweep before.
//!
//! Were each to cut every entry, a thousand ranks would make a million cuts, all of them undone by the
//! last rank. So while others are still writing, such a commit is mapped in the array's *overlay*, which
//! readers see on top of its map. A *merge* later cuts the map once, along the outline of them all.
//!
//! Whatever would lie over the overlay waits for a merge. But there may be no memory for that, so none
//! depends on it: a write then cuts both layers, and so does a batch when it is published. A part's
//! update sees what its batch has staged on top of both.

use std::collections::BTreeMap;

use saltpan_proto::directory::{ArrayWrite, Commit};
use saltpan_proto::{ArrayId, Grid, Piece, Result, SeriesId, Source, Tile, TxnId};

use crate::Directory;
use crate::arrays::{Array, Edit, Mosaics, Split, adjoining};
use crate::budget::{MERGE_STEPS, PUBLISHING, StepBudget};
use crate::commands::cuts::LayerOf;
use crate::index::spans::length;
use crate::outcomes::{Attempt, TxnState};
use crate::rules::shares::Level;
use crate::rules::writes::{by_array, outline};

/// A write is overlaid if each box of its outline would cut this many entries.
const MANY_CUTS: usize = 16;
/// A write of more runs and tiles than this is no rank's share of a sweep, and is not looked into.
const MAX_WRITE_ENTRIES: u64 = 256;
/// Each entry of a merge goes through them all. This is over 65,536 tiles.
const MAX_OVERLAY_ENTRIES: usize = 224 << 10;

/// Where a commit's writes go.
pub(crate) enum Layers {
    /// Into the overlays of these arrays, where they hide this many bytes, and into the maps of the others.
    Overlaid(BTreeMap<ArrayId, u64>),
    /// Nowhere, until an overlay has been merged further. This is what to answer.
    AfterMerge(Attempt),
}

/// Where a commit's writes to one array would best go.
enum Layer {
    Map,
    /// Where they hide this many bytes.
    Overlay(u64),
    MergedMap,
}

impl Directory {
    pub(crate) fn choose_layers(
        &mut self,
        commit: &Commit,
        txns: &[TxnId],
        budget: &StepBudget,
    ) -> Result<Layers> {
        let (mut overlaid, mut has_tried_merge) = (BTreeMap::new(), false);
        for (id, writes) in by_array(commit.writes.iter().filter(|it| it.appended_rows.is_none())) {
            match self.choose_layer(txns, self.arrays.existing(id)?, &writes, budget)? {
                Layer::Overlay(hidden_bytes) => drop(overlaid.insert(id, hidden_bytes)),
                Layer::MergedMap if !has_tried_merge => match self.merge_overlay(id) {
                    Attempt::Crowded => has_tried_merge = true,
                    attempt => return Ok(Layers::AfterMerge(attempt)),
                },
                Layer::Map | Layer::MergedMap => {}
            }
        }
        Ok(Layers::Overlaid(overlaid))
    }

    fn choose_layer(
        &self,
        txns: &[TxnId],
        array: &Array,
        writes: &[&ArrayWrite],
        budget: &StepBudget,
    ) -> Result<Layer> {
        let (below, above) = (&array.map.live, &array.overlay.live);
        let entries = writes.iter().map(|write| entries_on_top(write, below.grid()));
        let is_large = entries.fold(0, u64::saturating_add) > MAX_WRITE_ENTRIES;
        let tiles = Vec::from_iter(writes.iter().flat_map(|write| &write.tiles).cloned());
        let runs = writes.iter().flat_map(|write| &write.pieces).cloned();
        if array.has_overlay() && is_large {
            // The others would start a new overlay before it came again.
            let is_futile = self.has_other_writers(txns, array, budget);
            return Ok(if is_futile { Layer::Map } else { Layer::MergedMap });
        } else if !array.has_overlay() && (is_large || tiles.len() + below.tiles().len() == 0) {
            return Ok(Layer::Map);
        }
        let boxes = outline(below.grid(), runs, tiles);
        let cuts_overlay = boxes.iter().any(|it| above.under(it, budget).bytes > 0);
        // In a map without holes a write hides as many bytes as it has, so the first few cuts are enough.
        let is_plain = below.bytes() == array.spec.bytes()
            && !boxes.is_empty()
            && boxes.iter().all(|it| below.plainly_cuts(it, MANY_CUTS, budget));
        let (is_crossing, hidden_bytes) = if is_plain {
            (true, boxes.iter().map(|it| below.grid().len(it)).sum())
        } else {
            let under = Vec::from_iter(boxes.iter().map(|it| below.under(it, budget)));
            let cuts: usize = under.iter().map(|it| it.cut).sum();
            // To look into mosaics is costly, and a job's boxes are all alike.
            let cuts_members = |it| below.count_cut_members(it, MANY_CUTS, budget) == MANY_CUTS;
            let is_crossing =
                cuts >= MANY_CUTS * boxes.len().max(1) || boxes.first().is_some_and(cuts_members);
            (is_crossing, under.iter().map(|it| it.bytes).sum())
        };
        let overlays = is_crossing && self.may_overlay(txns, array, budget);
        budget.check()?;
        Ok(if cuts_overlay || (is_crossing && !overlays && array.has_overlay()) {
            Layer::MergedMap
        } else if overlays {
            Layer::Overlay(hidden_bytes)
        } else {
            Layer::Map
        })
    }

    /// The last writer of a sweep may not, so that the next sweep reads a single layer. Nor may one that
    /// might replace lost bytes, since those would go on being reported.
    ///
    /// A merge along a ragged outline cuts the map many times over. So many last writers may, whose gaps
    /// would make it ragged, and nobody may while the sweep before is half merged.
    fn may_overlay(&self, txns: &[TxnId], array: &Array, budget: &StepBudget) -> bool {
        let is_waiting = |&txn| self.outcomes.state(txn) == TxnState::Undecided;
        array.overlay.live.entries() < MAX_OVERLAY_ENTRIES
            && array.external_bytes() == 0
            && !self.series.health().unreadable.contains_key(&array.id)
            && (txns.len() > 1 || self.has_other_writers(txns, array, budget))
            && !(array.is_half_merged() && self.shares().has_room_to_merge(array.access.owner))
            && !self.batches.stages_for(array.id)
            && !self.merge_waiters.get(&array.id).is_some_and(is_waiting)
    }

    /// The last writer merges only until its own write crosses nothing. Readers fetch both layers
    /// meanwhile, so the rest should follow at once.
    pub(crate) fn is_left_half_merged(&self, array: &Array) -> bool {
        let search = StepBudget::of_steps(4096);
        !self.has_other_writers(&[], array, &search)
            && !search.is_spent()
            && self.shares().has_room_to_merge(array.access.owner)
    }

    fn has_other_writers(&self, txns: &[TxnId], array: &Array, budget: &StepBudget) -> bool {
        let others = self.locks.all().take_while(|_| budget.try_spend(1));
        let mut others =
            others.filter(|it| it.granted.is_some() && txns.binary_search(&it.asked.txn).is_err());
        others.any(|it| it.claims.iter().any(|claim| claim.is_on(array.id)))
    }

    /// Maps writes that have been checked in their array's overlay, of which they must touch nothing.
    pub(crate) fn write_overlay(
        &mut self,
        id: ArrayId,
        writes: &[&ArrayWrite],
        mosaics: &Mosaics,
        hidden_bytes: u64,
    ) {
        let mut edit = Edit::new(id, self.version, &mut self.series);
        self.arrays.update(id, |array| {
            let writes = writes.iter().map(|write| holes_on_top(write, array));
            array.put_on_top(&mut edit, &Vec::from_iter(writes), mosaics, hidden_bytes);
        });
    }

    /// Takes an array's overlay one log entry further into its map. The command that needed that must
    /// do no more in this entry, and be sent again. But if there is no room it may go on, although some
    /// of the overlay may have been merged.
    ///
    /// It may never end, so it leaves alone the memory that is reserved for small commits.
    pub(crate) fn merge_overlay(&mut self, id: ArrayId) -> Attempt {
        // A merge starts an epoch, which would show a batch that is half published.
        let may_merge = |array: &&Array| array.has_overlay() && !array.is_being_published();
        let Some(array) = self.arrays.get(id).filter(may_merge) else {
            return Attempt::Busy;
        };
        let owner = array.access.owner;
        let (above, budget) = (&array.overlay.live, StepBudget::new(MERGE_STEPS, PUBLISHING));
        let runs = above.within(0..u64::MAX).map(|segment| segment.piece());
        // This is far quicker than the outline, and leaves it little to do.
        let tiles =
            adjoining(above.grid(), above.tiles_by_start().map(|it| (&it.tile, 0)), |_| true);
        let tiles = tiles.into_iter().map(|it| it.shape).collect();
        let all = outline(above.grid(), runs, tiles);
        for (done, cutter) in all.iter().enumerate() {
            let has_room = self.shares().has_room_to_merge(owner);
            let room = if has_room { self.shares().room_to_split(owner, false) } else { 0 };
            let (cutters, map): (_, LayerOf) = (std::slice::from_ref(cutter), |it| &mut it.map);
            match self.split_layer((id, map), cutters, room, &budget).1 {
                Split::Done { .. } => {}
                Split::OutOfSteps => break,
                Split::OutOfRoom => {
                    self.shortages.extend(self.arrays.get(id).and_then(|it| {
                        self.shortage_to_split(
                            (owner, false),
                            Level::Splitting,
                            &it.map.live,
                            &all[done..],
                        )
                    }));
                    return Attempt::Crowded;
                }
            }
            let mut edit = Edit::new(id, self.version, &mut self.series);
            self.arrays.update(id, |array| array.merge(&mut edit, cutter, &budget));
            if budget.is_spent() {
                break;
            }
        }
        Attempt::Busy
    }

    /// Likewise for a record that `txn` is to stage. Nobody adds to the overlay meanwhile.
    pub(crate) fn merge_to_stage(&mut self, txn: TxnId, id: ArrayId) -> Attempt {
        self.merge_waiters.retain(|_, it| self.outcomes.state(*it) == TxnState::Undecided);
        self.merge_waiters.insert(id, txn);
        self.merge_overlay(id)
    }
}

/// A write as it goes into an upper layer. Where that has no entry the lower one shows, so a hole needs one.
pub(crate) fn holes_on_top(write: &ArrayWrite, array: &Array) -> ArrayWrite {
    let (grid, fill) = (array.map.live.grid(), array.spec.fill.series());
    let mut on_top = ArrayWrite { pieces: Vec::new(), tiles: Vec::new(), ..*write };
    for piece in &write.pieces {
        match piece.source {
            Source::Hole => on_top.pieces.extend(Piece::in_virtual(fill, piece.bytes.clone())),
            _ => on_top.pieces.push(piece.clone()),
        }
    }
    for tile in &write.tiles {
        match tile.source {
            Source::Hole => grid.in_virtual(fill, tile).for_each(|it| on_top.push_tile(grid, it)),
            _ => on_top.tiles.push(tile.clone()),
        }
    }
    on_top
}

/// How many runs and tiles [`holes_on_top`] gives.
pub(crate) fn entries_on_top(write: &ArrayWrite, grid: &Grid) -> u64 {
    let runs = write.pieces.iter().map(|piece| (piece.source, length(&piece.bytes)));
    let all = runs.chain(write.tiles.iter().map(|tile: &Tile| (tile.source, grid.len(tile))));
    all.map(
        |(source, len)| {
            if source == Source::Hole { len.div_ceil(SeriesId::ZEROS_BYTES) } else { 1 }
        },
    )
    .fold(0, u64::saturating_add)
}
