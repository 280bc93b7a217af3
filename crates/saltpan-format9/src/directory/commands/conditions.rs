//! The conditions of a revision.

use crate::proto::{ArrayId, Conflict, Edit, Expected, Result, Revision, Version};

use crate::directory::Directory;
use crate::directory::arrays::Array;
use crate::directory::budget::{StepBudget, VISIT_STEPS};

impl Directory {
    /// Fails if a condition does not hold. False if that cannot be told yet, because a batch that is
    /// sure to commit has yet to show its writes.
    pub(crate) fn check_conditions(
        &self,
        revision: &Revision,
        budget: &StepBudget,
    ) -> Result<bool> {
        let (tree, mut is_known) = (&self.arrays.tree, true);
        for expected in &revision.expected {
            budget.spend(2 * tree.steps_to_reach(expected.id))?;
            self.check_entry(expected)?;
            is_known &= self.check_bytes(expected, budget)?;
        }
        for edit in &revision.edits {
            if let Edit::ExpectLocked { name, by } = edit
                && self.locks.get(*by).is_none_or(|request| request.granted.is_none())
            {
                return Err(Conflict::Unlocked.of(name));
            }
        }
        if let Some(name) = revision.absent.iter().find(|name| tree.find(name).is_some()) {
            return Err(Conflict::Made.of(name));
        }
        for &(ref name, since) in &revision.unchanged {
            let Some(id) = tree.find(name) else { continue };
            budget.spend(2 * tree.steps_to_reach(id))?;
            if self.names().stamp(name) > since {
                return Err(Conflict::Tree.of(name));
            }
            let expected = Expected { id, bytes: Some(since), ..Expected::default() };
            is_known &= self.check_bytes(&expected, budget)?;
        }
        Ok(is_known)
    }

    fn check_entry(&self, expected: &Expected) -> Result<()> {
        let Expected { id, access, entry, version, names, tree, .. } = *expected;
        let name = self.arrays.name(id);
        let (entry_at, group) = (self.names().entry_version(id), self.arrays.tree.group(id));
        let group = group.unwrap_or_default();
        let conflict = match self.arrays.existing(id).ok().filter(|it| it.target.is_none()) {
            None => Conflict::Deleted,
            Some(_) if expected.name.as_ref().is_some_and(|it| *it != name) => Conflict::Renamed,
            Some(_) if [entry, version].iter().any(|&it| is_later(entry_at, it)) => {
                Conflict::Changed
            }
            Some(record) if access.is_some_and(|it| it != record.access) => Conflict::Changed,
            Some(_) if is_later(group.children_at, version) => Conflict::Children,
            Some(_) if is_later(group.names_at, names) => Conflict::Children,
            Some(_) if is_later(group.tree_at.max(entry_at), tree) => Conflict::Tree,
            Some(_) => return Ok(()),
        };
        Err(conflict.of(expected.name.as_ref().unwrap_or(&name)))
    }

    /// As [`Self::check_conditions`], for what is expected of the bytes at or under a node.
    fn check_bytes(&self, expected: &Expected, budget: &StepBudget) -> Result<bool> {
        let Expected { id, bytes, overwrite, length, truncation, .. } = *expected;
        let mut is_known = true;
        if bytes.or(overwrite).or(length).or(truncation).is_none() {
            return Ok(is_known);
        }
        for (name, array) in self.arrays_under(id) {
            budget.spend(VISIT_STEPS + name.len() as u64 / 16)?;
            is_known &= bytes.or(overwrite).or(length).is_none() || !array.is_being_published();
            let changes = [
                (array.last_truncation, truncation, Conflict::Shortened),
                (array.last_append, length, Conflict::Resized),
                (array.last_write, bytes, Conflict::Written),
                (array.last_overwrite, overwrite, Conflict::Written),
            ];
            if let Some((.., conflict)) = changes.iter().find(|it| is_later(it.0, it.1)) {
                return Err(conflict.of(&name));
            }
        }
        Ok(is_known)
    }

    fn arrays_under(&self, id: ArrayId) -> impl Iterator<Item = (String, &Array)> {
        self.arrays
            .tree
            .under(id)
            .filter_map(|visit| Some((visit.name, self.arrays.get(visit.id)?)))
    }
}

/// Whether something has `changed` after it was `seen`, if that matters.
pub(crate) fn is_later(changed: Version, seen: Option<Version>) -> bool {
    seen.is_some_and(|seen| changed > seen)
}
