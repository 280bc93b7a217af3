//! Making room in a map for writes that are tiles, or that land on tiles.
//!
//! A tile may cut thousands of older entries, and each cut changes what the next one costs. So those
//! entries are first *split* along the write's outline. That changes nothing that a reader can see, so
//! it may stop at any point, for lack of steps or of memory, and go on later or never. What is left to
//! do at the commit is to retire whole entries, which takes no memory and a known time.

use crate::proto::directory::ArrayWrite;
use crate::proto::{ArrayId, Result, Tile, TxnId, User};
use itertools::Itertools;

use crate::directory::Directory;
use crate::directory::arrays::{Array, Edit, Split, VersionedMap};
use crate::directory::batches::Phase;
use crate::directory::budget::{MERGE_STEPS, StepBudget};
use crate::directory::rules::shares::Level;
use crate::directory::rules::writes::{by_array, outline, steps_to_outline};

/// What is written to an array, where tiles or an overlay are involved.
pub(crate) struct Cut {
    array: ArrayId,
    outline: Vec<Tile>,
    /// If that cuts the overlay, how many bytes of the map the overlay hides there.
    hidden_bytes: Option<u64>,
}

pub(crate) type Cuts = Vec<Cut>;

/// Picks an array's map or its overlay.
pub(crate) type LayerOf = fn(&mut Array) -> &mut VersionedMap;

/// A cut goes through all of a mosaic. In this order each halves one, where in theirs each would take a
/// little off its end.
fn halving_order(cutters: Vec<Tile>) -> Vec<Tile> {
    let numbered = cutters.into_iter().enumerate();
    numbered.sorted_by_key(|(number, _)| number.reverse_bits()).map(|(_, it)| it).collect()
}

impl Directory {
    /// Splits what these writes would cut, and pays for [unmapping](Self::unmap) what they cover. `None`
    /// if the directory has no memory for that. If the budget runs out, the next attempt has less to do.
    pub(crate) fn prepare_cuts<'a>(
        &mut self,
        writes: impl Iterator<Item = &'a ArrayWrite>,
        user: &User,
        budget: &StepBudget,
    ) -> Result<Option<Cuts>> {
        let mut cuts = Vec::new();
        for (id, writes) in by_array(writes.filter(|write| write.appended_rows.is_none())) {
            let Some(array) = self.arrays.get(id) else { continue };
            let (live, has_overlay) = (&array.map.live, array.has_overlay());
            let tiles: Vec<_> = writes.iter().flat_map(|write| &write.tiles).cloned().collect();
            if tiles.is_empty() && live.tiles().len() == 0 && !has_overlay {
                continue;
            }
            budget.spend(steps_to_outline(live.grid(), tiles.len()))?;
            let runs = writes.iter().flat_map(|write| &write.pieces).cloned();
            let mut cutters = outline(live.grid(), runs, tiles);
            if live.tile_count() > live.tiles().len() {
                cutters = halving_order(cutters);
            }
            let Some(steps) = self.split_along_all(id, &cutters, user.operator, budget)? else {
                return Ok(None);
            };
            budget.spend(steps)?;
            let mut cut = Cut { array: id, outline: cutters, hidden_bytes: None };
            if has_overlay && !self.prepare_overlay_cut(&mut cut, user.operator, budget)? {
                return Ok(None);
            }
            cuts.push(cut);
        }
        Ok(Some(cuts))
    }

    /// Does the same for a batch, in the overlays of its arrays alone. Its outlines must be complete.
    pub(crate) fn prepare_overlay_cuts(
        &mut self,
        id: TxnId,
        budget: &StepBudget,
    ) -> Result<Option<Cuts>> {
        let Some(batch) = self.batches.get(id).filter(|it| it.phase == Phase::Open) else {
            return Ok(Some(Vec::new()));
        };
        // While another is being published there, this one waits, and then comes here again.
        let is_overlaid = |it: &Array| it.has_overlay() && !it.is_being_published();
        let overlaid =
            batch.staging.iter().filter(|it| self.arrays.get(it.target).is_some_and(is_overlaid));
        let cuts = overlaid.filter_map(|it| {
            let outline = batch.outlines.get(&it.id)?.cutters.clone();
            Some(Cut { array: it.target, outline, hidden_bytes: None })
        });
        let (mut cuts, is_operator) = (Vec::from_iter(cuts), batch.user.operator);
        for cut in &mut cuts {
            if !self.prepare_overlay_cut(cut, is_operator, budget)? {
                return Ok(None);
            }
        }
        Ok(Some(cuts))
    }

    /// How far a write may fill the directory by splitting the entries of a layer of an array.
    fn level_to_cut(&self, array: &Array) -> Level {
        let is_overlaid = array.has_overlay();
        if is_overlaid { Level::SplittingUnderOverlay } else { Level::Splitting }
    }

    /// Does the same for one overlay. False if there is no memory for that.
    fn prepare_overlay_cut(
        &mut self,
        cut: &mut Cut,
        is_operator: bool,
        budget: &StepBudget,
    ) -> Result<bool> {
        let array = self.arrays.existing(cut.array)?;
        let (owner, above) = (array.access.owner, &array.overlay);
        let covered_bytes: u64 =
            cut.outline.iter().map(|it| above.live.under(it, budget).bytes).sum();
        if covered_bytes == 0 {
            return budget.check().map(|()| true);
        }
        let runs = Vec::from_iter(cut.outline.iter().filter_map(|it| above.live.grid().as_run(it)));
        above.charge_for(&runs, true, budget)?;
        // Too many entries to count must not refuse the write. The array then counts as larger.
        let counting = StepBudget::of_steps(MERGE_STEPS);
        let hidden_bytes = array.hidden_within(&cut.outline, &counting);
        cut.hidden_bytes = Some(hidden_bytes.unwrap_or(covered_bytes));
        budget.spend(counting.used())?;
        let level = self.level_to_cut(array);
        let room = self.shares().room_to_split_up_to(level, owner, is_operator);
        let (done, split) =
            self.split_layer((cut.array, |it| &mut it.overlay), &cut.outline, room, budget);
        budget.check()?;
        let Split::Done { steps_to_unmap } = split else {
            let (layer, rest) =
                (&self.arrays.existing(cut.array)?.overlay.live, &cut.outline[done..]);
            self.shortages.extend(self.shortage_to_split((owner, is_operator), level, layer, rest));
            return Ok(false);
        };
        budget.spend(steps_to_unmap).map(|()| true)
    }

    /// Gives the steps that unmapping them all will take, or `None` if there is no memory to split.
    pub(crate) fn split_along_all(
        &mut self,
        id: ArrayId,
        cutters: &[Tile],
        is_operator: bool,
        budget: &StepBudget,
    ) -> Result<Option<u64>> {
        let (_, split) = self.split_along(id, cutters, is_operator, budget);
        budget.check()?;
        Ok(if let Split::Done { steps_to_unmap } = split { Some(steps_to_unmap) } else { None })
    }

    /// Splits an array's entries along these cutters in turn. Says how many are done, and why it stopped.
    pub(crate) fn split_along(
        &mut self,
        id: ArrayId,
        cutters: &[Tile],
        is_operator: bool,
        budget: &StepBudget,
    ) -> (usize, Split) {
        let Some(array) = self.arrays.get(id) else { return (0, Split::OutOfRoom) };
        // As when ranks write their tiles again. To work the room out would take longer than all else.
        if let Some(steps_to_unmap) = array.map.live.steps_to_replace_whole(cutters, budget) {
            return (cutters.len(), Split::Done { steps_to_unmap });
        }
        let owner = array.access.owner;
        let level = self.level_to_cut(array);
        let room = self.shares().room_to_split_up_to(level, owner, is_operator);
        let (done, split) = self.split_layer((id, |it| &mut it.map), cutters, room, budget);
        if let Some(array) = self.arrays.get(id).filter(|_| split == Split::OutOfRoom) {
            let (layer, rest) = (&array.map.live, &cutters[done..]);
            self.shortages.extend(self.shortage_to_split((owner, is_operator), level, layer, rest));
        }
        (done, split)
    }

    /// Likewise for either layer, to which it may add about `room` entries.
    pub(crate) fn split_layer(
        &mut self,
        (id, layer_of): (ArrayId, LayerOf),
        cutters: &[Tile],
        room: usize,
        budget: &StepBudget,
    ) -> (usize, Split) {
        let (mut done, mut steps, mut stop) = (0, 0, None);
        self.arrays.update(id, |array| {
            let live = &mut layer_of(array).live;
            let most_entries = live.entries() + room;
            while let (Some(cutter), None) = (cutters.get(done), &stop) {
                match live.split_along(cutter, most_entries, budget) {
                    Split::Done { steps_to_unmap } => {
                        (done, steps) = (done + 1, steps + steps_to_unmap);
                        stop = (budget.is_spent() && done < cutters.len())
                            .then_some(Split::OutOfSteps);
                    }
                    unfinished => stop = Some(unfinished),
                }
            }
        });
        (done, stop.unwrap_or(Split::Done { steps_to_unmap: steps }))
    }

    /// Joining would undo the splits that a batch or a merge has made, and counts on.
    pub(crate) fn may_join_tiles(&self, array: &Array) -> bool {
        array.target.is_none()
            && !array.has_overlay()
            && !array.is_being_published()
            && !self.batches.has_split(array.id)
    }

    pub(crate) fn join_tiles(&mut self, id: ArrayId) {
        if self.arrays.get(id).is_some_and(|array| self.may_join_tiles(array)) {
            self.arrays.update(id, Array::join_tiles);
        }
    }

    /// Retires all that lies under some writes, which must follow in the same command.
    pub(crate) fn unmap(&mut self, cuts: &Cuts) {
        for cut in cuts {
            self.unmap_on_top(cut);
            let mut edit = Edit::new(cut.array, self.version, &mut self.series);
            self.arrays.update(cut.array, |array| {
                let cutters = cut.outline.iter();
                cutters.for_each(|it| _ = array.map.unmap(&mut edit, it, &StepBudget::unlimited()));
            });
        }
    }

    /// Likewise in the overlay alone. The map under it must be retired before any epoch starts.
    pub(crate) fn unmap_on_top(&mut self, cut: &Cut) {
        let Some(hidden_bytes) = cut.hidden_bytes else { return };
        let mut edit = Edit::new(cut.array, self.version, &mut self.series);
        self.arrays.update(cut.array, |it| it.unmap_on_top(&mut edit, &cut.outline, hidden_bytes));
    }
}
