//! The edits that make and delete arrays and groups.

use saltpan_proto::team::user_of_job_record;
use saltpan_proto::{Access, ArrayId, ArraySpec, Error, Result};

use super::{Draft, taken};
use crate::arrays::Array;
use crate::arrays::kind;
use crate::budget::{CREATE_STEPS, FREE_STEPS, KEY_STEPS, VISIT_STEPS, steps_to_copy};
use crate::commands::abandoned::user_and_subject_of_keys;
use crate::rules::names::{missing, not_owned};
use crate::rules::permissions::{check_mode, may_remove, may_remove_any};
use crate::tree::STAGING;

/// A free name, as the id of its group and its last part.
pub(super) type Place<'n> = (ArrayId, &'n str);

impl Draft<'_> {
    pub(super) fn create_array(&mut self, spec: &ArraySpec, mode: Option<u16>) -> Result<()> {
        let place = self.make_place(&spec.name)?;
        let access = self.new_access(place.0, mode, false)?;
        let id = self.fresh_id.take().unwrap_or_else(|| self.derived_id());
        self.add(Array::new(id, spec.clone(), access, self.directory.version), place)
    }

    pub(super) fn create_group(
        &mut self,
        name: &str,
        texts: [&str; 2],
        mode: Option<u16>,
    ) -> Result<()> {
        let place = self.make_place(name)?;
        self.add_group(name, place, texts, mode).map(drop)
    }

    /// Checks that a name is free and that the user may take it, and makes the groups above it.
    pub(super) fn make_place<'n>(&mut self, name: &'n str) -> Result<Place<'n>> {
        let (mut parent, mut rest) = self.reach(name)?;
        let is_group = self.plan.tree.group(parent).is_some();
        if rest.is_empty() {
            return Err(taken(name, kind(is_group)));
        } else if !is_group {
            return Err(Error::already_exists(format!(
                "{:?} is an array, so nothing can be under it; choose another name than {name:?}",
                self.name(parent)
            )));
        } else if parent == STAGING && rest.contains('/') {
            // A builder whose stage has been deleted must not go on to publish half of its work.
            return Err(missing(&self.plan.tree, name, "group"));
        } else if !self.access(parent).may_write(self.user) {
            return Err(self.may_not_change(parent));
        } else if user_and_subject_of_keys(name).is_some_and(|(uid, _)| uid != self.user.uid) {
            return Err(Error::permission_denied(format!("{name:?} is reserved for another user")));
        } else if let Some(uid) = user_of_job_record(name).filter(|&uid| uid != self.user.uid)
            && !self.user.operator
        {
            return Err(Error::permission_denied(format!(
                "{name:?} is reserved for the jobs of user {uid}; choose another name"
            )));
        }
        while let Some((leaf, tail)) = rest.split_once('/') {
            let group = &name[..name.len() - tail.len() - 1];
            (parent, rest) = (self.add_group(group, (parent, leaf), ["{}"; 2], None)?, tail);
        }
        Ok((parent, rest))
    }

    /// What a new child of a group gets.
    pub(super) fn new_access(
        &self,
        parent: ArrayId,
        mode: Option<u16>,
        is_group: bool,
    ) -> Result<Access> {
        mode.map_or(Ok(()), |mode| check_mode(mode, is_group))?;
        let parent = self.access(parent);
        let is_operators = self.directory.catalog.operators.contains(&parent.owner);
        let access = self.creator.new_child(parent, is_operators, is_group);
        Ok(Access { mode: mode.unwrap_or(access.mode), ..access })
    }

    fn add_group(
        &mut self,
        name: &str,
        place: Place,
        texts: [&str; 2],
        mode: Option<u16>,
    ) -> Result<ArrayId> {
        let (id, access) = (self.derived_id(), self.new_access(place.0, mode, true)?);
        let record = Array::of_group(id, name, texts, access, self.directory.version);
        self.add(record, place).map(|()| id)
    }

    fn derived_id(&self) -> ArrayId {
        self.seed.derived(self.plan.created.len() as u64)
    }

    fn add(&mut self, record: Array, place: Place) -> Result<()> {
        let (id, steps) = (record.id, self.plan.tree.steps_to_reach(place.0));
        let text_steps = steps_to_copy(record.text_bytes() + self.user.gids.len());
        self.budget.spend(CREATE_STEPS + steps + text_steps)?;
        if self.record(id).is_some() || self.plan.tree.node(id).is_some() {
            return Err(Error::unavailable(format!("array id {id} is in use; try again")));
        }
        self.plan.tree.insert(id, &record.spec.name, record.is_group);
        self.plan.created.insert(id, record);
        self.attach(id, place, None);
        Ok(())
    }

    /// It gets the position of what this revision has deleted there, or else `position`.
    pub(super) fn attach(&mut self, id: ArrayId, place: Place, position: Option<u64>) {
        let position = self.vacated.remove(&(place.0, place.1.into())).or(position);
        self.plan.tree.attach(id, place, position, self.directory.version);
    }

    pub(super) fn delete(&mut self, id: ArrayId, name: &str, is_recursive: bool) -> Result<()> {
        let (parent, position) = self.check_may_take(id, name)?;
        if self.plan.tree.children(id, "").next().is_none() {
            self.plan.must_wait |= self.record(id).is_some_and(Array::is_being_published);
        } else if is_recursive {
            self.check_may_empty(id)?;
            self.deletes_trees = true;
        } else {
            return Err(Error::bad_value(format!(
                "group {name:?} is not empty; to delete all that is in it, use `saltpan rm -r`"
            )));
        }
        self.budget.spend(FREE_STEPS)?;
        let leaf = name.rsplit_once('/').map_or(name, |(_, leaf)| leaf);
        self.vacated.insert((parent, leaf.into()), position);
        self.plan.tree.delete(id, self.directory.version);
        self.plan.deleted.push(id);
        Ok(())
    }

    /// Checks that the user may take a node out of its group. Returns that, and the node's position.
    pub(super) fn check_may_take(&self, id: ArrayId, name: &str) -> Result<(ArrayId, u64)> {
        self.directory.arrays.doubts.check_tree(name)?;
        let node = self.plan.tree.node(id);
        let Some((node, parent)) = node.zip(node.and_then(|node| node.parent)) else {
            return Err(Error::permission_denied(format!("{name:?} is the pool's own")));
        };
        if may_remove(self.user, self.access(parent), self.access(id)) {
            Ok((parent, node.position))
        } else if self.access(parent).may_write(self.user) {
            Err(not_owned(kind(node.group.is_some()), name, self.access(id).owner))
        } else {
            Err(self.may_not_change(parent))
        }
    }

    /// Checks that the user may delete all that is under a node. Nothing hidden is worth protecting
    /// from the user whose stage it is in.
    pub(super) fn check_may_empty(&self, id: ArrayId) -> Result<()> {
        let tree = &self.plan.tree;
        let mut groups = Vec::from_iter((!self.user.operator && !tree.is_hidden(id)).then_some(id));
        let steps = VISIT_STEPS + self.user.gids.len() as u64 / 64;
        while let Some(group) = groups.pop() {
            self.budget.spend(steps)?;
            // Unless it matters whose they are, its arrays are not looked up.
            let may_take_all = may_remove_any(self.user, self.access(group));
            for (key, child) in tree.children(group, "") {
                self.budget.spend(if may_take_all { KEY_STEPS } else { steps })?;
                if !may_take_all && !may_remove(self.user, self.access(group), self.access(child)) {
                    return self.check_may_take(child, &self.name(child)).map(drop);
                }
                groups.extend(key.ends_with('/').then_some(child));
            }
        }
        Ok(())
    }

    /// Has the revision wait if a batch is being published under a group that it deletes.
    pub(super) fn look_for_batches(&mut self) -> Result<()> {
        for array in self.directory.batches.arrays_being_published() {
            self.budget.spend(self.plan.tree.steps_to_reach(array))?;
            self.plan.must_wait |= self.plan.tree.is_deleted(array);
        }
        Ok(())
    }

    pub(super) fn may_not_change(&self, group: ArrayId) -> Error {
        Error::permission_denied(format!(
            "user {} may not change group {:?}; ask its owner, user {}, to share it with `saltpan chmod`",
            self.user.uid,
            self.name(group),
            self.access(group).owner
        ))
    }
}
