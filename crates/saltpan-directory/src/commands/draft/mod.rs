//! Trying a revision's edits on a copy of the tree. Nothing changes until the whole [`Plan`] is applied.

mod group_quotas;
mod moves;
mod nodes;
mod replacing;

use std::collections::BTreeMap;

use saltpan_proto::{
    Access, ArrayId, Conflict, Edit, Error, Result, Revision, STAGING_PREFIX, User, check_dims,
};

use crate::Directory;
use crate::arrays::{Array, Metadata};
use crate::budget::{NAME_STEPS, StepBudget, steps_to_copy};
use crate::footprint::{weight_of_array, weight_of_text};
use crate::rules::names::{check_kind, missing, not_owned};
use crate::rules::permissions::{Creator, check_builder, check_handover, check_mode, may_describe};
use crate::tree::{PUBLIC_FOLDER, Tree};
use crate::usage::Cost;

/// For a revision that gives none.
const PRIVATE_UMASK: u16 = 0o077;

/// What a revision's edits come to.
pub(crate) struct Plan {
    pub tree: Tree,
    created: BTreeMap<ArrayId, Array>,
    entries: BTreeMap<ArrayId, Entry>,
    /// The tops of the subtrees that are deleted.
    pub deleted: Vec<ArrayId>,
    /// A batch that is sure to commit has yet to show its writes to an array that is deleted.
    pub must_wait: bool,
    /// By the array that is rewritten, the hidden one that takes its place.
    rewrites: BTreeMap<ArrayId, ArrayId>,
}

/// The part of a record that edits change.
struct Entry {
    name: String,
    access: Access,
    metadata: Metadata,
}

pub(crate) struct Draft<'a> {
    directory: &'a Directory,
    user: &'a User,
    creator: Creator<'a>,
    budget: &'a StepBudget,
    /// The id of the first array that is made, until that has been used.
    fresh_id: Option<ArrayId>,
    /// What the other ids are derived from.
    seed: ArrayId,
    /// The positions of what has been deleted, by parent and leaf, for what takes its name.
    vacated: BTreeMap<(ArrayId, String), u64>,
    /// Whether it deletes a group that is not empty.
    deletes_trees: bool,
    /// By owner, what the rewrites of other users' arrays add.
    handed_over: BTreeMap<u32, Cost>,
    plan: Plan,
}

impl<'a> Draft<'a> {
    pub fn plan(
        directory: &'a Directory,
        user: &'a User,
        revision: &Revision,
        fresh_id: ArrayId,
        budget: &'a StepBudget,
    ) -> Result<Plan> {
        let plan = Plan {
            tree: directory.arrays.tree.clone(),
            created: BTreeMap::new(),
            entries: BTreeMap::new(),
            deleted: Vec::new(),
            must_wait: false,
            rewrites: BTreeMap::new(),
        };
        let creator = Creator { user, umask: revision.umask.unwrap_or(PRIVATE_UMASK) };
        let (seed, fresh_id, vacated) = (fresh_id, Some(fresh_id), BTreeMap::new());
        let mut draft = Self {
            directory,
            user,
            creator,
            budget,
            fresh_id,
            seed,
            vacated,
            deletes_trees: false,
            handed_over: BTreeMap::new(),
            plan,
        };
        revision.edits.iter().try_for_each(|edit| draft.edit(edit))?;
        if draft.deletes_trees {
            draft.look_for_batches()?;
        }
        draft.check_group_quotas()?;
        draft.check_room().map(|()| draft.plan)
    }

    fn edit(&mut self, edit: &Edit) -> Result<()> {
        match edit {
            Edit::CreateArray { spec, mode } => self.create_array(spec, *mode),
            Edit::CreateGroup { name, attrs, layout, mode, exist_ok } => {
                let found = self.plan.tree.find(name).and_then(|id| self.record(id));
                if *exist_ok && found.is_some_and(|it| it.is_group) {
                    return Ok(());
                }
                self.create_group(name, [attrs, layout], *mode)
            }
            Edit::Rename { names, replace, inherit } => self.rename(names, *replace, *inherit),
            Edit::MoveLast { names } => names.iter().try_for_each(|name| self.move_last(name)),
            Edit::Delete { name, recursive } => self.delete(self.find(name)?.id, name, *recursive),
            Edit::SetAttrs { name, attrs, replacing } => {
                let metadata = self.describe(name, None, attrs.len())?;
                if replacing.as_deref().is_some_and(|seen| *seen != *metadata.attrs) {
                    return Err(Conflict::Changed.of(name));
                }
                metadata.attrs = attrs.as_str().into();
                Ok(())
            }
            Edit::SetLayout { name, layout: text } | Edit::SetStorage { name, storage: text } => {
                let is_group = matches!(edit, Edit::SetLayout { .. });
                self.describe(name, Some(is_group), text.len())?.storage = text.as_str().into();
                Ok(())
            }
            Edit::SetDims { name, dims } => {
                let axes = self.find(name)?.spec.shape.len();
                let metadata = self.describe(name, Some(false), 0)?;
                dims.iter().try_for_each(|dims| check_dims(dims, axes))?;
                metadata.dims = dims.as_deref().map(Into::into);
                Ok(())
            }
            &Edit::SetAccess { ref name, owner, group, mode } => {
                self.set_access(name, owner, group, mode)
            }
            Edit::ExpectLocked { .. } => Ok(()), // It was checked with the conditions.
        }
    }

    /// The metadata of a node, of this kind if one is given, which is to get so much text.
    fn describe(
        &mut self,
        name: &str,
        is_group: Option<bool>,
        text_bytes: usize,
    ) -> Result<&mut Metadata> {
        self.budget.spend(steps_to_copy(text_bytes))?;
        let record = self.find(name)?;
        is_group.map_or(Ok(()), |is_group| check_kind(name, record, is_group))?;
        let (id, access) = (record.id, self.access(record.id));
        if !may_describe(self.user, access) {
            return Err(not_owned(record.kind(), name, access.owner));
        }
        Ok(&mut self.entry(id)?.metadata)
    }

    fn set_access(
        &mut self,
        name: &str,
        owner: Option<u32>,
        group: Option<u32>,
        mode: Option<u16>,
    ) -> Result<()> {
        let record = self.find(name)?;
        let (id, old) = (record.id, self.access(record.id));
        if !old.may_manage(self.user) {
            return Err(not_owned(record.kind(), name, old.owner));
        }
        let new = Access {
            owner: owner.unwrap_or(old.owner),
            group: group.unwrap_or(old.group),
            mode: mode.unwrap_or(old.mode),
        };
        check_mode(new.mode, record.is_group)?;
        check_handover(self.user, old, new)?;
        self.entry(id)?.access = new;
        if let Some(group) = self.plan.tree.group_mut(id).filter(|_| self.user.operator) {
            group.is_unsettled = false;
        }
        Ok(())
    }

    /// What has this name now. Its access and metadata may be out of date.
    fn find(&self, name: &str) -> Result<&Array> {
        let (id, rest) = self.reach(name)?;
        let found = self.record(id).filter(|_| rest.is_empty());
        found.ok_or_else(|| missing(&self.plan.tree, name, "array or group"))
    }

    /// [`Tree::nearest`], for a name that is to be changed.
    fn reach<'n>(&self, name: &'n str) -> Result<(ArrayId, &'n str)> {
        self.budget.spend(self.user.gids.len() as u64 / 16)?;
        self.directory.arrays.doubts.check_name(name)?;
        let (id, rest) = self.plan.tree.nearest(name);
        if let Some(stage) = self.plan.tree.stage_of(id).filter(|&it| it != id || !rest.is_empty())
        {
            check_builder(self.user, self.access(stage), || self.name(stage))?;
        }
        Ok((id, rest))
    }

    fn name(&self, id: ArrayId) -> String {
        self.plan.tree.name(id).unwrap_or_default()
    }

    fn record(&self, id: ArrayId) -> Option<&Array> {
        self.plan.created.get(&id).or_else(|| self.directory.arrays.get(id))
    }

    fn access(&self, id: ArrayId) -> Access {
        let edited = self.plan.entries.get(&id).map(|entry| entry.access);
        edited.or_else(|| Some(self.record(id)?.access)).unwrap_or(PUBLIC_FOLDER)
    }

    /// For a node that is to change.
    fn entry(&mut self, id: ArrayId) -> Result<&mut Entry> {
        self.budget.spend(NAME_STEPS / 2)?;
        let record = self.record(id).ok_or_else(|| self.directory.arrays.not_found(id))?;
        let (name, access) = (record.spec.name.clone(), record.access);
        let unchanged = Entry { name, access, metadata: record.metadata.clone() };
        self.plan.tree.note_entry(id, self.directory.version);
        Ok(self.plan.entries.entry(id).or_insert(unchanged))
    }

    /// Each owner pays for what their arrays and groups come to weigh more.
    fn check_room(&self) -> Result<()> {
        let mut weights = BTreeMap::<u32, (u64, u64)>::new();
        for (&id, record) in &self.plan.created {
            let (_, new_bytes) = weights.entry(self.access(id).owner).or_default();
            *new_bytes += weight_of_array(record.text_bytes());
        }
        for (&id, entry) in &self.plan.entries {
            let Some(Array { spec, metadata, .. }) = self.record(id) else { continue };
            let (old_bytes, new_bytes) = weights.entry(entry.access.owner).or_default();
            *old_bytes += weight_of_text(spec.name.len() + metadata.text_bytes());
            *new_bytes += weight_of_text(entry.name.len() + entry.metadata.text_bytes());
        }
        let shares = self.directory.shares();
        for (&owner, &Cost { data_bytes, memory_bytes, .. }) in &self.handed_over {
            shares.check_room_to_publish(self.user, owner, data_bytes.into(), memory_bytes)?;
        }
        weights.into_iter().try_for_each(|(owner, (old_bytes, new_bytes))| {
            shares.check_room_to_describe(self.user, owner, old_bytes, new_bytes)
        })
    }
}

impl Directory {
    /// The tree must not have changed since the plan was made.
    pub(crate) fn apply_plan(&mut self, user: &User, plan: Plan) {
        let Plan { tree, created, entries, deleted, rewrites, .. } = plan;
        if user.operator && !created.is_empty() {
            self.catalog.operators.insert(user.uid);
        }
        for (&id, entry) in &entries {
            // One that is still being built has no earlier form.
            let is_built = |it: &&Array| !it.is_group && !self.arrays.tree.is_hidden(id);
            let giver = self.arrays.get(id).filter(is_built).map(|it| it.access.owner);
            if let Some(giver) = giver.filter(|&it| it != entry.access.owner) {
                self.arrays.gifts.note(giver, entry.access.owner, self.version);
            }
        }
        let before = std::mem::replace(&mut self.arrays.tree, tree);
        created.into_values().for_each(|record| self.arrays.insert(record));
        let version = self.version;
        for (id, Entry { name, access, metadata }) in entries {
            let is_hidden = name.starts_with(STAGING_PREFIX);
            let seen_as = (is_hidden && before.is_visible(id)).then(|| before.name(id)).flatten();
            self.arrays.update(id, |record| {
                record.known_as = seen_as.or(record.known_as.take()).filter(|_| is_hidden);
                (record.spec.name, record.access, record.metadata) = (name, access, metadata);
                record.last_catalog_change = version;
            });
        }
        rewrites.into_iter().for_each(|(old, new)| self.log_rewrite(old, new));
        self.free_deleted(deleted);
    }
}

fn taken(name: &str, kind: &str) -> Error {
    Error::already_exists(format!(
        "{kind} {name:?} already exists; open it, or choose another name"
    ))
}
