//! The edits that move arrays and whole groups.

use std::collections::BTreeSet;

use saltpan_proto::{ArrayId, Error, MAX_NAME_BYTES, Mover, Result, STAGING_PREFIX, check_name};

use super::Draft;
use crate::budget::{LEVEL_STEPS, VISIT_STEPS};
use crate::rules::permissions::may_describe;

/// A move that leaves no name longer than this does not look at what is under its group. So a record
/// is charged for at most this much less than the name that a snapshot would copy.
const SHORT_NAME_BYTES: usize = 160;

/// A node that has been taken out of its group.
struct Lifted {
    id: ArrayId,
    parent: ArrayId,
    position: u64,
}

impl Draft<'_> {
    pub(super) fn rename(
        &mut self,
        names: &[(String, String)],
        replaces: bool,
        inherits: bool,
    ) -> Result<()> {
        let lifted = names.iter().map(|(from, to)| self.check_source(from, to));
        let lifted = lifted.collect::<Result<Vec<_>>>()?;
        let targets = BTreeSet::from_iter(names.iter().map(|(_, to)| to.as_str()));
        if BTreeSet::from_iter(lifted.iter().map(|it| it.id)).len() < names.len() {
            return Err(Error::bad_value("an array is named twice; name each once"));
        }
        let (before, now) = (&self.directory.arrays.tree, self.directory.version);
        for &Lifted { id, .. } in &lifted {
            self.plan.tree.detach(id, now);
            if !before.is_visible(id) {
                self.plan.tree.set_published_at(id, now);
            }
        }
        for to in targets.into_iter().filter(|_| replaces) {
            if let (id, "") = self.reach(to)? {
                self.delete(id, to, true)?;
            }
        }
        for (Lifted { id, parent, position }, (from, to)) in lifted.into_iter().zip(names) {
            let place = self.make_place(to)?;
            let is_group = self.plan.tree.group(id).is_some();
            if is_group && place.0 != parent && !self.may_carry_off(id) {
                return Err(self.may_not_change(id));
            }
            self.attach(id, place, (place.0 == parent).then_some(position));
            self.entry(id)?.name.clone_from(to);
            self.check_names_under(id, from, to)?;
            if inherits && !(replaces && self.hand_over_rewrite(id, to)?) {
                self.inherit(id)?;
            }
            self.plan.tree.set_mover(id, Mover::of(self.user, self.access(id)));
        }
        Ok(())
    }

    pub(super) fn move_last(&mut self, name: &str) -> Result<()> {
        let id = self.find(name)?.id;
        self.check_may_take(id, name)?;
        self.plan.tree.move_last(id, self.directory.version);
        self.entry(id).map(drop)
    }

    fn check_source(&self, from: &str, to: &str) -> Result<Lifted> {
        let record = self.find(from)?;
        let (parent, position) = self.check_may_take(record.id, from)?;
        if record.is_group && to.strip_prefix(from).is_some_and(|rest| rest.starts_with('/')) {
            return Err(Error::bad_value(format!("group {from:?} cannot be moved into itself")));
        }
        // What is left in a stage is deleted.
        if to.starts_with(STAGING_PREFIX) && !from.starts_with(STAGING_PREFIX) {
            self.check_may_empty(record.id)?;
        }
        Ok(Lifted { id: record.id, parent, position })
    }

    /// Whether the user may give a group another parent.
    fn may_carry_off(&self, group: ArrayId) -> bool {
        may_describe(self.user, self.access(group))
    }

    /// Names that a move may have made long are checked, and charged to their owners anew.
    fn check_names_under(&mut self, id: ArrayId, from: &str, to: &str) -> Result<()> {
        let Some(group) = self.plan.tree.group(id) else { return Ok(()) };
        let longest_bytes = to.len() + group.reach_bytes as usize;
        let may_be_too_long = from.starts_with(STAGING_PREFIX) && longest_bytes > MAX_NAME_BYTES;
        if longest_bytes <= SHORT_NAME_BYTES || (to.len() <= from.len() && !may_be_too_long) {
            return Ok(());
        }
        for visit in self.plan.tree.clone().under(id).skip(1) {
            self.budget.spend(VISIT_STEPS)?;
            if visit.name.len() > SHORT_NAME_BYTES {
                check_name(&visit.name)?;
                self.spend_on_levels(&visit.name)?;
                self.entry(visit.id)?.name = visit.name;
            }
        }
        Ok(())
    }

    /// Gives a node that has been moved, and all under it, the permissions of their new places. What
    /// belongs to another user keeps its own.
    fn inherit(&mut self, id: ArrayId) -> Result<()> {
        let before = &self.directory.arrays;
        for visit in self.plan.tree.clone().under(id) {
            self.spend_on_levels(&visit.name)?;
            let (is_group, may_manage) =
                (visit.node.group.is_some(), self.access(visit.id).may_manage(self.user));
            let Some(parent) = visit.node.parent.filter(|_| may_manage) else { continue };
            let replaced = before.tree.find(&visit.name).and_then(|id| before.get(id));
            let replaced = replaced.filter(|it| it.is_group == is_group).map(|it| it.access);
            let child = self.new_access(parent, None, is_group)?;
            self.entry(visit.id)?.access = self.creator.heir(child, self.access(parent), replaced);
        }
        Ok(())
    }

    fn spend_on_levels(&self, name: &str) -> Result<()> {
        let levels = name.split('/').count() as u64;
        self.budget.spend(levels * LEVEL_STEPS + self.user.gids.len() as u64 / 16)
    }
}
