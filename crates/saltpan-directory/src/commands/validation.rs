//! What must hold when a commit takes effect, whether it is a transaction's, a batch's or a rename's.

use std::collections::BTreeSet;

use itertools::Itertools;
use saltpan_proto::directory::{ArrayWrite, SeenLength};
use saltpan_proto::{ArrayId, Error, ErrorKind, Reason, Result, Selection, TxnId, User};

use crate::Directory;
use crate::arrays::{Array, MapAt};
use crate::batches::SEVERAL_LENGTHS;
use crate::budget::StepBudget;
use crate::tree::Tree;

impl Directory {
    /// An array to which a user may commit now. That goes for one that was only locked, too.
    pub(crate) fn writable(&self, id: ArrayId, user: &User) -> Result<&Array> {
        let array = self.not_gone(id)?;
        self.arrays.check_may_write(array, user)?;
        self.check_not_overdrawn(array)?;
        self.shares().check_may_overwrite(user, array).map(|()| array)
    }

    /// An array on which a commit depends.
    pub(crate) fn not_gone(&self, id: ArrayId) -> Result<&Array> {
        self.arrays.existing(id).map_err(|gone| Error::refused(gone.to_string()))
    }

    /// Checks every array that a batch has locked or staged for, as if one transaction had declared them.
    pub(crate) fn check_ranges_of_batch(&self, id: TxnId, budget: &StepBudget) -> Result<()> {
        let Some(batch) = self.batches.get(id) else {
            return Ok(());
        };
        let requests = self.locks.of_batch(id, true).filter(|it| it.is_staged);
        let claims = requests.chain(self.locks.get(id)).flat_map(|it| &it.claims);
        let mut arrays = BTreeSet::from_iter(batch.staging.iter().map(|it| it.target));
        arrays.extend(claims.map(|it| it.arrays()).dedup().flatten());
        let check = |id| budget.spend(self.writable(id, &batch.user)?.steps_to_open(&batch.user));
        arrays.into_iter().try_for_each(check)
    }

    /// Checks that a transaction's locked ranges still mean the rows that it saw. It must be one
    /// that changes something. See journal/bug-DIR13-update-beside-an-append.md.
    pub(crate) fn check_lengths<'a>(
        &self,
        lengths: impl IntoIterator<Item = &'a SeenLength>,
    ) -> Result<()> {
        for seen in lengths {
            self.not_gone(seen.array)?;
            let Some(array) = self.arrays.get(seen.array) else { continue };
            let rows = array.spec.rows();
            if rows != seen.rows {
                let change = match seen.rows {
                    SEVERAL_LENGTHS => "had another length for one part than for another".into(),
                    then => format!("has gone from {then} to {rows} rows"),
                };
                return Err(Reason::OtherRows.error(format!(
                    "array {:?} {change}, so its range now means other rows; run it again, or give that range a start and a stop within the array",
                    self.arrays.name(array.id)
                )));
            }
        }
        Ok(())
    }

    /// Whether a change of an array's length must wait. A batch's lengths are checked when it starts to be
    /// published, and must hold until it has its version.
    pub(crate) fn is_length_held(&self, array: ArrayId) -> bool {
        let mut batches = self.batches.being_published().filter_map(|id| self.batches.get(id));
        batches.any(|it| it.lengths.contains_key(&array))
    }

    /// A part comes after those that are staged, but its indexes count only the rows that are committed.
    pub(crate) fn check_lengths_in_batch<'a>(
        &self,
        batch: TxnId,
        lengths: impl IntoIterator<Item = &'a SeenLength>,
    ) -> Result<()> {
        let has_staged_rows = |seen: &&SeenLength| {
            let staged = self.arrays.get(ArrayId::staging(batch, seen.array, true));
            staged.is_some_and(|it| it.spec.rows() > 0)
        };
        match lengths.into_iter().find(has_staged_rows) {
            Some(seen) => Err(Error::bad_value(format!(
                "this batch has appended to array {:?}, and a part's range cannot reach those rows; give it a start and a stop within the array, or use it in a later batch",
                self.arrays.name(seen.array)
            ))),
            None => Ok(()),
        }
    }

    /// The same in the other order: an earlier part that named rows beyond an array's end had an empty
    /// view, so those rows must not appear in its batch. Only the later part fails, either way.
    pub(crate) fn check_appends_in_batch(&self, batch: TxnId, writes: &[ArrayWrite]) -> Result<()> {
        let Some(batch) = self.batches.get(batch) else { return Ok(()) };
        let mut appends = writes.iter().filter(|it| it.appended_rows.is_some_and(|rows| rows > 0));
        match appends.find(|it| batch.lengths.get(&it.array).is_some_and(|it| it.is_exceeded)) {
            Some(append) => Err(Error::bad_value(format!(
                "an earlier part of this batch has named rows beyond the end of array {:?}, and cannot reach those rows if they are appended now; append them in a batch before it",
                self.arrays.name(append.array)
            ))),
            None => Ok(()),
        }
    }

    /// Whether some of a hidden array is lost. Its bytes must then not become visible. Fails if that
    /// is not known yet, because their holders are joining or awaited.
    pub(crate) fn has_lost_bytes(&self, hidden: &Array, budget: &StepBudget) -> Result<bool> {
        let all = Selection::contiguous(0..hidden.spec.bytes());
        let map = MapAt { array: (hidden, self.version), staged: None };
        if all.is_empty() {
            return Ok(false);
        }
        match self.losses().check_readable(&map, &all, budget) {
            Err(Error { kind: ErrorKind::RangeLost(_), .. }) => Ok(true),
            checked => checked.and(budget.check()).map(|()| false),
        }
    }

    /// Fails if an array has lost bytes that is hidden now, and is visible in `tree`.
    pub(crate) fn check_reveals_no_loss(&self, tree: &Tree, budget: &StepBudget) -> Result<()> {
        let damaged = self.series.health().unreadable.keys();
        let revealed = damaged.filter(|&&id| self.arrays.tree.is_hidden(id) && tree.is_visible(id));
        for array in revealed.filter_map(|&id| self.arrays.get(id)) {
            let name = tree.name(array.id).unwrap_or_default();
            if !self.salvages_snapshot(array.id, &name, budget)
                && self.has_lost_bytes(array, budget)?
            {
                return Err(Reason::StageLost.error_of(&name, writes_were_lost(&name)));
            }
        }
        Ok(())
    }

    /// Whether a hidden array has only the losses of a snapshot, and would replace nothing that is saved.
    /// To restore it under that `name` is the way to get at what is left.
    fn salvages_snapshot(&self, hidden: ArrayId, name: &str, budget: &StepBudget) -> bool {
        let is_in_snapshot = |id| self.arrays.get(id).is_some_and(|it| !it.snapshots.is_empty());
        let is_shared = |id| {
            self.series.get(id).is_some_and(|it| it.uses.iter().any(|it| is_in_snapshot(it.0)))
        };
        let index = self.series.health().unreadable.get(&hidden).into_iter();
        let mut lost = index.flat_map(|it| it.visit(0..u64::MAX)).flatten();
        let replaced = self.arrays.tree.find(name).and_then(|id| self.arrays.get(id));
        replaced.is_none_or(|it| it.spec.scratch)
            && lost.all(|(_, series)| budget.try_spend(8) && is_shared(series))
    }
}

pub(crate) fn writes_were_lost(name: &str) -> String {
    format!("too many of the nodes that held its writes to {name:?} were lost; run it again")
}
