//! Publishing a transaction. Everything is checked before anything is changed.

use std::collections::BTreeMap;
use std::ops::Range;

use saltpan_proto::directory::{ArrayWrite, Commit};
use saltpan_proto::planted::Bug;
use saltpan_proto::{ArrayId, Error, Piece, Result, Selection, TxnId};

use crate::Directory;
use crate::arrays::{Array, Edit, joined};
use crate::budget::{Budget, EXTENT_STEPS, PIECE_STEPS};
use crate::decide::Attempt;
use crate::extents::malformed;
use crate::new_extents::NewExtents;

impl Directory {
    pub(crate) fn commit(&mut self, commit: Commit, budget: &Budget) -> Result<Attempt> {
        let mut arrays = commit.writes.iter().filter_map(|write| self.arrays.get(write.array));
        if arrays.any(Array::is_being_published) {
            return Ok(Attempt::Busy);
        } else if self.locks.get(commit.txn).is_some_and(|request| request.asked.batch.is_some()) {
            return Err(malformed("it is a part of a batch"));
        }
        budget.spend(commit.extents.len() as u64 * EXTENT_STEPS)?;
        let mut new = self.check_new_extents(commit.txn, &commit.extents)?;
        self.check_record(&commit, &mut new, budget)?;
        self.check_flash_room(&commit)?;
        if let Some(unprotected) = self.unprotected(&commit.extents, &new, &commit.lives) {
            return Ok(unprotected);
        }
        if !self.has_room_to_commit(&commit) {
            return Ok(Attempt::Crowded);
        }

        let ids = self.stage(commit.extents, &new);
        let appended_at = commit.writes.iter().filter_map(|write| self.write(write)).collect();
        ids.into_iter().for_each(|id| self.extents.publish(id, None));
        let appends = commit.writes.iter().filter(|write| write.appended_rows.is_some());
        appends.for_each(|write| self.locks.mark_stale(write.array));
        Ok(Attempt::Published(appended_at))
    }

    /// Checks a record's writes against its user's rights, its locks and its `new` extents.
    pub(crate) fn check_record(
        &self,
        commit: &Commit,
        new: &mut NewExtents,
        budget: &Budget,
    ) -> Result<()> {
        let mut by_array: BTreeMap<ArrayId, Vec<&ArrayWrite>> = BTreeMap::new();
        for write in &commit.writes {
            by_array.entry(write.array).or_default().push(write);
        }
        by_array
            .iter()
            .try_for_each(|(&id, writes)| self.check_writes(commit, id, writes, new, budget))
    }

    fn check_writes(
        &self,
        commit: &Commit,
        array: ArrayId,
        writes: &[&ArrayWrite],
        new: &mut NewExtents,
        budget: &Budget,
    ) -> Result<()> {
        let array = self.arrays.existing(array).map_err(|gone| Error::Refused(gone.to_string()))?;
        array.check_may_write(&commit.user)?;
        let (mut appended_rows, mut in_place) = (0u64, Vec::new());
        for write in writes {
            budget.spend(PIECE_STEPS + array.steps_to_open(&commit.user))?;
            array.map.charge_for(&write.pieces, write.appended_rows.is_none(), budget)?;
            let limit = if let Some(rows) = write.appended_rows {
                appended_rows = appended_rows.saturating_add(rows);
                array.check_append(appended_rows)?;
                rows * array.spec.row_bytes()
            } else {
                in_place.extend(write.pieces.iter().map(|piece| &piece.bytes));
                array.spec.bytes()
            };
            new.check_pieces(&write.pieces, limit, array.spec.scratch)?;
        }
        if !Bug::NoFencing.is_planted() {
            self.check_fence(commit.txn, array, &in_place, budget)?;
        }
        in_place.sort_by_key(|bytes| bytes.start);
        if in_place.windows(2).any(|pair| pair[0].end > pair[1].start) {
            return Err(malformed("two of its writes overlap"));
        }
        Ok(())
    }

    /// Checks that the transaction holds a lock on every byte of `runs`.
    fn check_fence(
        &self,
        txn: TxnId,
        array: &Array,
        runs: &[&Range<u64>],
        budget: &Budget,
    ) -> Result<()> {
        // A run is nearly always in the same range as the run before it.
        let mut likely: Option<&Selection> = None;
        for &run in runs {
            let mut rest = run.clone();
            while !rest.is_empty() {
                let held = || self.locks.held_at(txn, (array.id, &array.spec), rest.start, budget);
                likely = likely.filter(|it| it.touches(rest.start..rest.start + 1)).or_else(held);
                budget.spend(1)?;
                let locked =
                    likely.and_then(|it| it.runs_of(it.packed_within(rest.clone())).next());
                let Some(locked) = locked else {
                    return Err(Error::Refused(format!(
                        "it does not hold the lock on bytes {run:?} of array {:?}; run it again",
                        array.spec.name
                    )));
                };
                rest.start = locked.end;
            }
        }
        Ok(())
    }

    /// Maps one write that has been checked. Returns its first row if it is an append.
    pub(crate) fn write(&mut self, write: &ArrayWrite) -> Option<u64> {
        let (version, mut first_row) = (self.version, None);
        let mut edit = Edit { array: write.array, version, extents: &mut self.extents };
        self.arrays.update(write.array, |array| {
            first_row = write.appended_rows.map(|_| array.spec.rows());
            let base = first_row.map_or(0, |_| array.spec.bytes());
            for Piece { bytes, source } in joined(write.pieces.clone()) {
                let piece = Piece { bytes: base + bytes.start..base + bytes.end, source };
                array.map.put(&mut edit, &piece, version);
            }
            if let Some(rows @ 1..) = write.appended_rows {
                array.spec.shape[0] += rows;
                array.last_append = version;
            } else if write.pieces.is_empty() {
                return;
            }
            array.last_write = version;
            array.open_epoch(version);
        });
        first_row
    }
}
