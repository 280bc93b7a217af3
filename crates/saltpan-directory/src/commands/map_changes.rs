//! Shortening arrays, and what that has in common with [cloning](super::clones) them.
//!
//! Both edit maps and move no data. They take no locks, and are turned down if anyone holds one on the
//! bytes that they would change.

use std::collections::BTreeSet;

use saltpan_proto::directory::ArrayWrite;
use saltpan_proto::history::CommitKind;
use saltpan_proto::release::Gate;
use saltpan_proto::share::Limit;
use saltpan_proto::{ArrayId, Error, Piece, Result, Source, User};

use crate::Directory;
use crate::arrays::{Array, Mosaics};
use crate::budget::{SERIES_STEPS, StepBudget};

impl Directory {
    pub(crate) fn truncate(
        &mut self,
        user: &User,
        lengths: &[(String, u64)],
        budget: &StepBudget,
    ) -> Result<()> {
        let (mut writes, mut kept_rows, mut seen) = (Vec::new(), Vec::new(), BTreeSet::new());
        for &(ref name, rows) in lengths {
            let array = self.names().named(name)?;
            budget.spend(array.steps_to_open(user) + SERIES_STEPS)?;
            self.arrays.check_may_write(array, user)?;
            if array.spec.shape.first().is_none_or(|&length| length < rows) {
                let problem = format!("array {name:?} has shape {:?}", array.spec.shape);
                return Err(Error::bad_value(format!(
                    "{problem}, so it cannot be cut to {rows} rows"
                )));
            } else if !seen.insert(array.id) {
                return Err(Error::bad_value(format!("array {name:?} is named twice")));
            } else if rows < array.spec.rows() {
                self.check_unlocked(array, rows, budget)?;
                let bytes = rows * array.spec.row_bytes()..array.spec.bytes();
                let tail =
                    Some(Piece { bytes, source: Source::Hole }).filter(|it| !it.bytes.is_empty());
                let write = in_place(array.id, tail.into_iter().collect());
                array.map.charge_for(&write.pieces, true, budget)?;
                writes.push(write);
                kept_rows.push(rows);
            }
        }
        self.make_way_for(user, &writes, budget)?;
        writes.iter().for_each(|write| _ = self.write(write, &Mosaics::new()));
        writes.iter().for_each(|write| self.log_write(write, user, CommitKind::Truncate));
        let (version, is_noted) = (self.version, self.membership().format.allows(Gate::Receipts));
        for (write, rows) in writes.iter().zip(kept_rows) {
            self.arrays.update(write.array, |array| {
                if is_noted {
                    array.truncations.note_cut(version, rows, array.last_truncation);
                }
                array.spec.shape[0] = rows;
                array.map.forget_zeroed(array.spec.bytes());
                (array.last_append, array.last_write) = (version, version);
                (array.last_truncation, array.last_overwrite) = (version, version);
                array.open_epoch(version);
            });
            self.locks.mark_stale(write.array);
        }
        Ok(())
    }

    pub(crate) fn check_unlocked(
        &self,
        array: &Array,
        from_row: u64,
        budget: &StepBudget,
    ) -> Result<()> {
        if self.is_locked_from(array, from_row, budget) {
            budget.check()?;
            return Err(Error::unavailable(format!(
                "array {:?} is being written there; see `saltpan locks`, and try again",
                self.arrays.name(array.id)
            )));
        }
        Ok(())
    }

    /// The last step that may fail. The writes must follow in the same command.
    pub(crate) fn make_way_for(
        &mut self,
        user: &User,
        writes: &[ArrayWrite],
        budget: &StepBudget,
    ) -> Result<()> {
        let cuts = self.prepare_cuts(writes.iter(), user, budget)?;
        let cuts =
            cuts.ok_or_else(|| Error::no_space(Limit::DirectoryMemory.reached_by(user.uid)))?;
        self.check_deferred(user)?;
        self.unmap(&cuts);
        Ok(())
    }
}

fn in_place(array: ArrayId, pieces: Vec<Piece>) -> ArrayWrite {
    ArrayWrite { array, appended_rows: None, pieces, tiles: Vec::new() }
}
