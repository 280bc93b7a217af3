//! The edits by which a new array stands for an old one.

use crate::proto::directory::Rules;
use crate::proto::{ArrayId, Result};

use super::Draft;
use crate::directory::budget::LEVEL_STEPS;
use crate::directory::rules::names::{check_kind, not_owned};

impl Draft<'_> {
    /// See [`Edit::Succeed`](crate::proto::Edit::Succeed).
    pub(super) fn succeed(&mut self, name: &str, predecessor: ArrayId) -> Result<()> {
        let (record, arrays) = (self.find(name)?, &self.directory.arrays);
        check_kind(name, record, false)?;
        let (id, access) = (record.id, self.access(record.id));
        if !access.may_manage(self.user) {
            return Err(not_owned("array", name, access.owner));
        }
        let old = arrays.get(predecessor).filter(|it| !it.is_group && !it.snapshots.is_empty());
        if id == predecessor || old.is_none_or(|it| arrays.access_now(it).owner != access.owner) {
            return Ok(());
        }
        self.budget.spend(LEVEL_STEPS * arrays.successions.forms_with(predecessor).len() as u64)?;
        self.plan.successors.push([predecessor, id]);
        Ok(())
    }

    /// A hidden array that replaces one which its maker could have overwritten is a rewrite of that.
    /// Like a write, it leaves the permissions as they are, and the owner pays for what it adds.
    /// Returns whether it is a rewrite of another user's array.
    pub(super) fn hand_over_rewrite(&mut self, id: ArrayId, name: &str) -> Result<bool> {
        let (before, user) = (&self.directory.arrays, self.user);
        let old = before.tree.find(name).filter(|&it| self.plan.tree.is_deleted(it));
        let Some((old, new)) = old.and_then(|it| before.get(it)).zip(before.get(id)) else {
            return Ok(false);
        };
        let is_rewrite = self.directory.follows(Rules::Format9)
            && (old.may_write(user) && old.access.owner != user.uid)
            && (!new.is_group && before.tree.is_hidden(id) && self.access(id).owner == user.uid);
        // Through another form of it, its maker could go on to close or purge the owner's.
        let has_forms = before.successions.key_of(id).is_some() || !self.plan.successors.is_empty();
        if !is_rewrite || has_forms {
            return Ok(false);
        }
        let (was, is) = (old.owners_cost(), new.owners_cost());
        // The new part may be written by the very commit that has this revision.
        let grown_bytes = new.spec.bytes().saturating_sub(old.spec.bytes());
        let data_bytes = is.data_bytes.saturating_sub(was.data_bytes).max(grown_bytes).max(1);
        let added = self.handed_over.entry(old.access.owner).or_default();
        added.data_bytes = added.data_bytes.saturating_add(data_bytes);
        added.memory_bytes += is.memory_bytes.saturating_sub(was.memory_bytes);
        self.entry(id)?.access = old.access;
        Ok(true)
    }
}
