//! A colleague's rewrite of an array, which leaves it its owner's.

use saltpan_proto::{ArrayId, Result};

use super::Draft;

impl Draft<'_> {
    /// A hidden array that replaces one which its maker could have overwritten is a rewrite of that.
    /// Like a write, it leaves the permissions and the log as they are, and the owner pays for what it adds.
    /// Returns whether it is a rewrite of another user's array.
    pub(super) fn hand_over_rewrite(&mut self, id: ArrayId, name: &str) -> Result<bool> {
        let (before, user) = (&self.directory.arrays, self.user);
        let old = before.tree.find(name).filter(|&it| self.plan.tree.is_deleted(it));
        let Some((old, new)) = old.and_then(|it| before.get(it)).zip(before.get(id)) else {
            return Ok(false);
        };
        let is_rewrite = old.may_write(user) && !new.is_group && before.tree.is_hidden(id);
        self.plan.rewrites.extend(is_rewrite.then_some((old.id, id)));
        if !is_rewrite || old.access.owner == user.uid || self.access(id).owner != user.uid {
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
