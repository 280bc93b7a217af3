//! A [`Revision`]: all of it is checked first, so that it can be applied with a commit without failing.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::{Commit, Revised};
use saltpan_proto::{Access, ArrayId, AttrsEdit, Error, Expected, Result, Revision, User, Version};

use crate::Directory;
use crate::arrays::Array;
use crate::budget::{NAME_STEPS, StepBudget, steps_to_revise};
use crate::commands::catalog_changes::taken;
use crate::commands::moved_bytes::check_moves_no_bytes;
use crate::footprint::weight_of_text;
use crate::outcomes::Attempt;

const RECEIPT_MODE: u16 = 0o600;

/// A revision that has been checked, with what checking it worked out.
pub(crate) struct Checked<'a> {
    revision: &'a Revision,
    fresh_id: ArrayId,
    attrs: BTreeMap<ArrayId, String>,
    access: BTreeMap<ArrayId, Access>,
    targets: BTreeMap<&'a String, ArrayId>,
}

impl Directory {
    pub(crate) fn commit_revised(
        &mut self,
        commit: Commit,
        Revised { revision, fresh_id }: &Revised,
        budget: &StepBudget,
    ) -> Result<Attempt> {
        if self.must_await_batch(revision) {
            return Ok(Attempt::Busy);
        }
        let (user, written) = (commit.user.clone(), commit.writes.iter().map(|it| it.array));
        check_moves_no_bytes(revision)?;
        let checked = self.check_revision(&user, revision, *fresh_id, written.collect(), budget)?;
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
    ) -> Result<()> {
        let cut = lengths.iter().filter_map(|(name, _)| self.catalog.names.get(name).copied());
        check_moves_no_bytes(revision)?;
        let checked = self.check_revision(user, revision, fresh_id, cut.collect(), budget)?;
        if !lengths.is_empty() {
            self.truncate(user, lengths, budget)?;
        }
        self.check_deferred(user)?;
        self.apply_revision(user, checked);
        Ok(())
    }

    /// Whether a batch that is sure to commit has yet to show its changes to one of these arrays.
    pub(crate) fn must_await_batch(&self, revision: &Revision) -> bool {
        let watched =
            revision.expected.iter().filter(|it| it.bytes.or(it.overwrite).or(it.length).is_some());
        let deleted = revision.deleted.iter().flat_map(|name| self.names().named(name));
        watched
            .filter_map(|it| self.arrays.get(it.id))
            .chain(deleted)
            .any(Array::is_being_published)
    }

    /// `written` are the arrays whose bytes change in the same entry.
    pub(crate) fn check_revision<'a>(
        &self,
        user: &User,
        revision: &'a Revision,
        fresh_id: ArrayId,
        written: BTreeSet<ArrayId>,
        budget: &StepBudget,
    ) -> Result<Checked<'a>> {
        budget.spend(steps_to_revise(revision))?;
        revision.check()?;
        revision.expected.iter().try_for_each(|expected| self.check_expected(expected))?;
        self.check_complete(user, revision, budget)?;
        if let Some(name) = revision.absent.iter().find(|it| self.catalog.names.contains_key(*it)) {
            return Err(conflict(name, "made"));
        }

        let targets = self.check_rename(user, &revision.names, &revision.deleted)?;
        let attrs = self.edited_attrs(user, &revision.attrs, budget)?;
        let mut access = BTreeMap::new();
        for edit in &revision.access {
            budget.spend(user.gids.len() as u64 / 16)?;
            access.extend([self.edited_access(user, edit)?]);
        }
        let places: usize = revision.attrs.iter().map(|it| it.places.len()).sum();
        let is_changed =
            |id| written.contains(id) || attrs.contains_key(id) || access.contains_key(id);
        if revision.deleted.iter().filter_map(|name| self.catalog.names.get(name)).any(is_changed)
            || attrs.len() + access.len() < places + revision.access.len()
        {
            return Err(Error::BadValue("an array is named twice; name each once".into()));
        }
        if let Some(receipt) = &revision.receipt {
            self.check_create(user, receipt, RECEIPT_MODE, fresh_id)?;
            if targets.contains_key(&receipt.name) {
                return Err(taken(&receipt.name));
            }
        }
        Ok(Checked { revision, fresh_id, attrs, access, targets })
    }

    pub(crate) fn apply_revision(&mut self, user: &User, checked: Checked) {
        let Checked { revision, fresh_id, attrs, access, targets } = checked;
        self.note_groups(user);
        for (id, attrs) in attrs {
            self.catalog.touch(&self.arrays.name(id), self.version);
            self.edit_entry(id, |array| array.attrs = attrs);
        }
        for (id, access) in access {
            self.set_access(id, access);
        }
        self.apply_rename(&revision.names, &revision.deleted, targets);
        if let Some(receipt) = &revision.receipt {
            self.apply_create(user, receipt.clone(), RECEIPT_MODE, fresh_id);
        }
    }

    fn check_expected(&self, expected: &Expected) -> Result<()> {
        let Expected { ref name, id, access, entry, bytes, overwrite, length, truncation } =
            *expected;
        let is_later = |changed, seen: Option<Version>| seen.is_some_and(|seen| changed > seen);
        let what = match self.arrays.existing(id).ok() {
            None => "deleted or replaced",
            Some(array) if array.target.is_some() => "deleted or replaced",
            Some(array) if name.as_ref().is_some_and(|name| *name != array.spec.name) => "renamed",
            Some(array) if is_later(array.last_truncation, truncation) => "shortened",
            Some(array) if is_later(array.last_append, length) => "resized",
            Some(array) if is_later(array.last_write, bytes) => "written",
            Some(array) if is_later(array.last_overwrite, overwrite) => "written",
            Some(array) if is_later(array.last_catalog_change, entry) => "changed",
            Some(array) if access.is_some_and(|access| access != array.access) => "changed",
            Some(_) => return Ok(()),
        };
        Err(conflict(&name.clone().unwrap_or_else(|| self.arrays.name(id)), what))
    }

    fn check_complete(&self, user: &User, revision: &Revision, budget: &StepBudget) -> Result<()> {
        if revision.complete.is_empty() {
            return Ok(());
        }
        let ids = BTreeSet::from_iter(revision.expected.iter().map(|it| it.id));
        let known = || ids.iter().filter_map(|&id| self.arrays.get(id)).map(|it| it.access);
        let owners = BTreeSet::from_iter(known().map(|it| it.owner).chain([user.uid]));
        let groups =
            BTreeSet::from_iter(known().filter(|it| it.mode & 0o020 != 0).map(|it| it.group));
        let is_open = known().any(|it| it.mode & 0o002 != 0);
        let under = |&(ref prefix, seen): &(String, _)| {
            self.names().under(prefix).map(move |it| (it, seen))
        };
        for (array, seen) in revision.complete.iter().flat_map(under) {
            budget.spend(NAME_STEPS / 8)?;
            let Access { owner, group, .. } = array.access;
            let counts = is_open
                || owners.contains(&owner)
                || groups.contains(&group)
                || self.catalog.operators.contains(&owner);
            if counts && array.last_catalog_change > seen && !ids.contains(&array.id) {
                return Err(conflict(&array.spec.name, "made or changed"));
            }
        }
        Ok(())
    }

    fn edited_attrs(
        &self,
        user: &User,
        edits: &[AttrsEdit],
        budget: &StepBudget,
    ) -> Result<BTreeMap<ArrayId, String>> {
        let (mut edited, mut weights) = (BTreeMap::new(), BTreeMap::new());
        let places = edits.iter().flat_map(|edit| edit.places.iter().map(move |it| (it, edit)));
        for ((name, at), AttrsEdit { old, new, .. }) in places {
            let array = self.names().described_by(user, name)?;
            budget
                .spend(array.steps_to_open(user) + (array.attrs.len() + new.len()) as u64 / 64)?;
            let parts = array.attrs.split_at_checked(*at);
            let parts = parts.and_then(|(head, rest)| Some((head, rest.strip_prefix(old)?)));
            let (head, tail) = parts.ok_or_else(|| conflict(name, "given other attributes"))?;
            array.spec.check_with_attrs(head.len() + new.len() + tail.len())?;
            let (old_bytes, new_bytes) = weights.entry(array.access.owner).or_insert((0, 0));
            *old_bytes += weight_of_text(&array.attrs);
            *new_bytes += [head, new, tail].map(weight_of_text).iter().sum::<u64>();
            edited.insert(array.id, [head, new, tail]);
        }
        for (owner, (old_bytes, new_bytes)) in weights {
            self.shares().check_room_to_describe(user, owner, old_bytes, new_bytes)?;
        }
        // Only now are the texts built: one short message can ask for a thousand of the longest.
        Ok(edited.into_iter().map(|(id, parts)| (id, parts.concat())).collect())
    }
}

fn conflict(name: &str, what: &str) -> Error {
    Error::Refused(format!("{name:?} was {what} meanwhile, so nothing was changed; run it again"))
}
