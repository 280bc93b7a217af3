//! A [`Revision`]: all of it is checked first, so that it can be applied with a commit without failing.

use std::collections::BTreeSet;

use crate::proto::directory::{Commit, Revised, Rules};
use crate::proto::{ArrayId, Edit, Error, Reason, Result, Revision, User};

use crate::directory::Directory;
use crate::directory::budget::{StepBudget, steps_to_revise};
use crate::directory::commands::draft::{Draft, Plan};
use crate::directory::commands::moved_bytes::check_moves_no_bytes;
use crate::directory::outcomes::Attempt;

/// A revision that has been checked, with what checking it worked out.
pub(crate) struct Checked {
    plan: Plan,
    /// The overdrawn arrays that it publishes.
    restored: Vec<ArrayId>,
}

impl Directory {
    pub(crate) fn commit_revised(
        &mut self,
        commit: Commit,
        Revised { revision, fresh_id }: &Revised,
        budget: &StepBudget,
    ) -> Result<Attempt> {
        let (user, written) = (commit.user.clone(), commit.writes.iter().map(|it| it.array));
        check_moves_no_bytes(revision)?;
        let checked = self.check_revision(&user, revision, *fresh_id, written.collect(), budget)?;
        let Some(checked) = checked else { return Ok(Attempt::Busy) };
        if revision.has_edits() && self.follows(Rules::Format9) {
            self.check_lengths(&commit.lengths)?;
        }
        let attempt = self.commit(commit, budget)?;
        if matches!(attempt, Attempt::Published(_)) {
            self.apply_revision(&user, checked);
        }
        Ok(attempt)
    }

    /// Makes a revision alone, or with a truncation.
    pub(crate) fn revise(
        &mut self,
        user: &User,
        revision: &Revision,
        lengths: &[(String, u64)],
        fresh_id: ArrayId,
        budget: &StepBudget,
    ) -> Result<Attempt> {
        let cut = lengths.iter().filter_map(|(name, _)| self.arrays.tree.find(name));
        check_moves_no_bytes(revision)?;
        let checked = self.check_revision(user, revision, fresh_id, cut.collect(), budget)?;
        let Some(checked) = checked else { return Ok(Attempt::Busy) };
        if !lengths.is_empty() {
            self.truncate(user, lengths, budget)?;
        }
        self.check_deferred(user)?;
        self.apply_revision(user, checked);
        Ok(Attempt::Published(Vec::new()))
    }

    /// `written` are the arrays whose bytes change in the same entry. `None` if it has to wait for a
    /// batch that is being published.
    pub(crate) fn check_revision(
        &self,
        user: &User,
        revision: &Revision,
        fresh_id: ArrayId,
        written: BTreeSet<ArrayId>,
        budget: &StepBudget,
    ) -> Result<Option<Checked>> {
        let check = || {
            budget.spend(steps_to_revise(revision))?;
            revision.check()?;
            if !self.check_conditions(revision, budget)? {
                return Ok(None);
            }
            let plan = Draft::plan(self, user, revision, fresh_id, budget)?;
            let is_deleted = |&id| plan.tree.is_deleted(id) && !self.arrays.tree.is_deleted(id);
            if written.iter().any(is_deleted) {
                return Err(Error::BadValue("an array is named twice; name each once".into()));
            }
            let renames = revision.edits.iter().any(|it| matches!(it, Edit::Rename { .. }));
            if renames && self.follows(Rules::Format9) {
                self.check_reveals_no_loss(&plan.tree, budget)?;
            }
            let restored = self.check_quota_to_restore(revision, &plan, budget)?;
            Ok((!plan.must_wait).then_some(Checked { plan, restored }))
        };
        check().map_err(|error| match budget.is_spent() {
            true => Reason::TooLarge
                .error("this changes too many arrays for one commit; change fewer at a time"),
            false => error,
        })
    }

    pub(crate) fn apply_revision(&mut self, user: &User, Checked { plan, restored }: Checked) {
        restored.iter().for_each(|id| _ = self.overdrawn.remove(id));
        self.apply_plan(user, plan);
    }
}
