//! Moving the bytes of a hidden array into a visible one, as part of a batch's commit.
//!
//! The hidden array is *lent* to the batch, and takes the place of a staging array. So its entries are
//! [published](crate::commands::publishing) like staged ones, over as many log entries as that takes.
//! Until the batch is sure to commit the array is not touched, and a refusal leaves it as it was.
//!
//! It differs from a staging array in one way: its holes replace what the target has there too. So its
//! outline is its whole length, whatever it has stored.
//!
//! One that is appended has the target's rows too, unwritten. So its entries keep their offsets.

use std::collections::BTreeSet;

use saltpan_proto::{
    ArrayId, Axis, Error, Index, MovedBytes, Piece, Result, Revision, Source, Tile, TxnId, Version,
};

use crate::Directory;
use crate::arrays::Array;
use crate::batches::{Batch, Outline, Staging};
use crate::budget::{MERGE_STEPS, NAME_STEPS, RANGE_STEPS, StepBudget};
use crate::footprint::ENTRY_BYTES;
use crate::locks::Claim;
use crate::outcomes::Attempt;
use crate::rules::shares::Replaced;

impl Directory {
    /// Makes the sources of `moves`, and no other arrays, the lent staging arrays of an open batch. Every
    /// attempt to publish it does this anew. If it must wait, this gives the answer.
    pub(crate) fn lend_sources(
        &mut self,
        id: TxnId,
        moves: &[MovedBytes],
        budget: &StepBudget,
    ) -> Result<Option<Attempt>> {
        let Some(batch) = self.batches.get_mut(id) else { return Ok(None) };
        let (earlier, own): (Vec<_>, Vec<_>) = batch.staging.iter().partition(|it| it.is_lent);
        batch.staging = own;
        let mut outlines = Vec::new();
        for staging in earlier {
            outlines.extend(batch.outlines.remove(&staging.id).map(|it| (staging, it)));
        }
        let Some(batch) = self.batches.get(id).filter(|_| !moves.is_empty()) else {
            return Ok(None);
        };
        check_distinct(batch, moves)?;

        let (counting, mut lent, mut entries) = (StepBudget::of_steps(MERGE_STEPS), Vec::new(), 0);
        for &moved in moves {
            let (source, target) = self.check_move((id, batch), moved, budget)?;
            if source.is_being_published() || target.is_being_published() {
                return Ok(Some(Attempt::Busy));
            } else if source.has_overlay() {
                return Ok(Some(self.merge_to_stage(id, moved.source)));
            } else if moved.appended_at.is_some() && target.has_overlay() {
                return Ok(Some(self.merge_to_stage(id, moved.target)));
            }
            let (cutter, appends) = (whole(source), moved.appended_at.is_some());
            let Replaced { freed_bytes, shared_bytes } = if appends {
                Replaced::default()
            } else if source.spec.bytes() == target.spec.bytes() && !target.is_shared {
                Replaced { freed_bytes: target.charged_bytes(), shared_bytes: 0 }
            } else {
                // Too many entries to count must not refuse it. The target's owner then needs more room.
                self.shares().replaced_under(target, &cutter, &counting)
            };
            let growth_bytes = i128::from(source.charged_bytes()) - i128::from(freed_bytes);
            let MovedBytes { source: id, target, .. } = moved;
            lent.push((
                Staging {
                    id,
                    target,
                    appends,
                    growth_bytes,
                    is_lent: true,
                    written_bytes: 0,
                    shared_bytes,
                },
                cutter,
            ));
            entries += source.map.live.entries() as u64;
        }
        // Until they are collected, the entries are in both arrays.
        self.shares().check_catalog_room(&batch.user, batch.user.uid, 0, entries * ENTRY_BYTES)?;

        let Some(batch) = self.batches.get_mut(id) else { return Ok(None) };
        let mut earlier = outlines.into_iter();
        for (staging, cutter) in lent {
            let cutters = vec![cutter];
            let is_same = |(it, outline): &(Staging, Outline)| {
                it.target == staging.target && outline.cutters == cutters
            };
            let split = earlier.next().filter(is_same).map_or(0, |(_, outline)| outline.split);
            if !staging.appends {
                batch.outlines.insert(staging.id, Outline { cutters, split });
            }
            batch.staging.push(staging);
        }
        Ok(None)
    }

    /// Gives the source and the target.
    fn check_move(
        &self,
        (id, batch): (TxnId, &Batch),
        moved: MovedBytes,
        budget: &StepBudget,
    ) -> Result<(&Array, &Array)> {
        let existing = |id| self.arrays.existing(id).map_err(|it| Error::refused(it.to_string()));
        let (source, target, user) =
            (existing(moved.source)?, existing(moved.target)?, &batch.user);
        // All the arrays change in one entry, and only this bounds their number.
        budget.spend(2 * (NAME_STEPS + RANGE_STEPS + source.steps_to_open(user)))?;
        self.arrays.check_may_read(source, user)?;
        self.arrays.check_may_write(target, user)?;
        let name = self.arrays.name(source.id);
        if source.access.owner != user.uid || !self.arrays.tree.is_hidden(source.id) {
            return Err(Error::permission_denied(format!(
                "array {name:?} is not a hidden one of user {}, so its bytes cannot be moved; copy them",
                user.uid
            )));
        } else if source.cloned_at > Version(0) {
            let problem = format!("array {name:?} is a clone, so its bytes cannot be moved");
            return Err(Error::bad_value(problem));
        } else if !source.is_laid_out_like(target) || source.spec.bytes() == 0 {
            let problem = format!("array {name:?} is empty, or not laid out like its target");
            return Err(Error::bad_value(problem));
        } else if moved.appended_at.is_none() && source.spec.bytes() > target.spec.bytes() {
            return Err(Error::refused(format!(
                "{:?} is shorter than the bytes that are meant for it, so nothing was changed",
                self.arrays.name(target.id)
            )));
        }
        self.check_not_overdrawn(source).and(self.check_not_overdrawn(target))?;
        if let Some(rows) = moved.appended_at {
            return self.check_follows(source, target, rows, budget).map(|()| (source, target));
        }
        self.shares().check_may_overwrite(user, target)?;

        let rows = source.spec.shape.first().map(|&rows| Axis::range(0, rows as i64));
        let claim = Claim::resolve(target.id, &target.spec, &Index(rows.into_iter().collect()))?;
        let is_locked = claim.is_some_and(|claim| self.locks.is_held_by_batch(&claim, id, budget));
        budget.check()?;
        if !is_locked {
            return Err(Error::refused(format!(
                "it does not hold one lock on all that it would replace of array {:?}; run it again",
                self.arrays.name(target.id)
            )));
        }
        Ok((source, target))
    }

    /// Checks that all of a source's entries lie beyond the end of its target, which has so many rows.
    fn check_follows(
        &self,
        source: &Array,
        target: &Array,
        rows: u64,
        budget: &StepBudget,
    ) -> Result<()> {
        let name = || self.arrays.name(target.id);
        if target.spec.shape.first() != Some(&rows) {
            return Err(Error::refused(format!(
                "{:?} no longer has {rows} rows, so nothing was appended",
                name()
            )));
        }
        let has_earlier = rows > 0 && source.map.live.under(&whole(target), budget).bytes > 0;
        budget.check()?;
        if source.spec.rows() <= rows || has_earlier {
            let problem = format!("what is appended to {:?} must lie beyond its end", name());
            return Err(Error::bad_value(problem));
        }
        Ok(())
    }

    /// A series lists the arrays that it has been in. Bytes can be moved any number of times, so this
    /// keeps that list short.
    pub(crate) fn forget_gone_uses(&mut self, from: Staging, moved: impl Iterator<Item = Source>) {
        for id in moved.filter(|_| from.is_lent).filter_map(Source::series) {
            self.series.forget_gone_uses(id, |array| self.arrays.get(array).is_some());
        }
    }

    /// Deletes a lent array that has been emptied into its target, in the entry that commits. It has
    /// given the rows from `first_row` on.
    pub(crate) fn finish_move(&mut self, source: ArrayId, target: ArrayId, first_row: u64) {
        let Some(array) = self.arrays.get(source) else { return };
        let (bytes, version) =
            (first_row * array.spec.row_bytes()..array.spec.bytes(), self.version);
        self.arrays.update(target, |array| array.map.note_holes_written(bytes, version));
        self.arrays.update(source, |array| array.reveal_changes(version));
        self.remove(source);
    }
}

/// Each array may have only one part in the commit.
fn check_distinct(batch: &Batch, moves: &[MovedBytes]) -> Result<()> {
    let all = BTreeSet::from_iter(moves.iter().flat_map(|it| [it.source, it.target]));
    let clashes = |it: &Staging| all.contains(&it.target);
    if all.len() < 2 * moves.len() || batch.staging.iter().any(clashes) {
        let advice = "a commit that moves an array's bytes may not change it in another way too";
        return Err(Error::bad_value(advice));
    }
    Ok(())
}

/// For a revision that is made in any other way than by publishing a batch.
pub(crate) fn check_moves_no_bytes(revision: &Revision) -> Result<()> {
    if revision.moved_bytes.is_empty() {
        return Ok(());
    }
    Err(Error::bad_value("only the commit of a batch can move an array's bytes"))
}

/// All of an array's bytes, as one run.
fn whole(array: &Array) -> Tile {
    let all = Piece { bytes: 0..array.spec.bytes(), source: Source::Hole };
    array.map.live.grid().tile_of_run(&all)
}
