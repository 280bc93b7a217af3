//! Changes to names, permissions, named snapshots and quotas.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::{
    Access, AccessEdit, ArrayId, ArraySpec, CatalogChange, Error, Result, STAGING_PREFIX,
    SnapshotInfo, User, Version, check_name,
};

use crate::Directory;
use crate::arrays::Array;
use crate::budget::StepBudget;
use crate::footprint::{
    SNAPSHOT_DEPTH_BYTES, weight_of_array, weight_of_purged, weight_of_snapshot,
    weight_of_snapshot_of, weight_of_text,
};
use crate::usage::{Account, Cost};

impl Directory {
    pub(crate) fn change_catalog(
        &mut self,
        user: &User,
        change: CatalogChange,
        fresh_id: ArrayId,
        budget: &StepBudget,
    ) -> Result<()> {
        self.apply_change(user, change, fresh_id, budget).map(|()| self.note_groups(user))
    }

    /// Must come with every change by which a user can give an array a name.
    pub(crate) fn note_groups(&mut self, user: &User) {
        self.groups.note(user, self.version);
    }

    fn apply_change(
        &mut self,
        user: &User,
        change: CatalogChange,
        fresh_id: ArrayId,
        budget: &StepBudget,
    ) -> Result<()> {
        match change {
            CatalogChange::Truncate { lengths } => self.truncate(user, &lengths, budget),
            CatalogChange::Reflink { source, version, name, bytes } => {
                self.reflink(user, (source, version), &name, &bytes, budget)
            }
            CatalogChange::Revise { revision, lengths } => {
                self.revise(user, &revision, &lengths, fresh_id, budget)
            }
            CatalogChange::Create { spec, mode } => {
                self.check_create(user, &spec, mode, fresh_id)?;
                self.check_deferred(user)?;
                self.apply_create(user, spec, mode, fresh_id);
                Ok(())
            }
            CatalogChange::Delete { name } => self.delete(user, &name),
            CatalogChange::Rename { names, replacing, unchanged_since } => {
                self.rename(user, names, &replacing, unchanged_since)
            }
            CatalogChange::SetAttrs { name, attrs, replacing } => {
                self.set_attrs(user, &name, attrs, replacing)
            }
            CatalogChange::SetAccess { name, owner, group, mode } => {
                let (id, access) =
                    self.edited_access(user, &AccessEdit { name, owner, group, mode })?;
                self.set_access(id, access);
                Ok(())
            }
            CatalogChange::CreateSnapshot { name, prefix } => self.snapshot(user, name, &prefix),
            CatalogChange::DeleteSnapshot { name } => self.delete_snapshot(user, &name),
            CatalogChange::Purge { name } => self.purge(user, &name),
            CatalogChange::SetQuota { .. } if !user.operator => {
                Err(Error::PermissionDenied("only an operator may set a quota".into()))
            }
            CatalogChange::SetQuota { uid, bytes } => {
                let membership = &mut self.nodes.membership;
                membership.quotas.remove(&uid);
                membership.quotas.extend(bytes.map(|bytes| (uid, bytes)));
                membership.changed = self.version;
                Ok(())
            }
        }
    }

    pub(crate) fn edited_access(
        &self,
        user: &User,
        edit: &AccessEdit,
    ) -> Result<(ArrayId, Access)> {
        let array = self.names().owned(user, &edit.name)?;
        let access = Access {
            owner: edit.owner.unwrap_or(array.access.owner),
            group: edit.group.unwrap_or(array.access.group),
            mode: edit.mode.unwrap_or(array.access.mode),
        };
        check_handover(user, array.access, access).map(|()| (array.id, access))
    }

    pub(crate) fn set_access(&mut self, id: ArrayId, access: Access) {
        self.catalog.touch(&self.arrays.name(id), self.version);
        self.edit_entry(id, |array| array.access = access);
    }

    pub(crate) fn check_create(
        &self,
        user: &User,
        spec: &ArraySpec,
        mode: u16,
        id: ArrayId,
    ) -> Result<()> {
        spec.check()?;
        check_mode(mode)?;
        if self.catalog.names.contains_key(&spec.name) {
            return Err(taken(&spec.name));
        }
        self.check_may_stage(user, &spec.name)?;
        if self.arrays.get(id).is_some() {
            return Err(Error::Unavailable(format!("array id {id} is in use; try again")));
        }
        self.shares().check_room_to_describe(user, user.uid, 0, weight_of_array(spec, &spec.attrs))
    }

    pub(crate) fn apply_create(&mut self, user: &User, spec: ArraySpec, mode: u16, id: ArrayId) {
        if user.operator {
            self.catalog.operators.insert(user.uid);
        }
        let group = user.gids.first().copied().unwrap_or(user.uid);
        self.catalog.names.insert(spec.name.clone(), id);
        self.catalog.touch(&spec.name, self.version);
        self.arrays.insert(Array::new(
            id,
            spec,
            Access { owner: user.uid, group, mode },
            self.version,
        ));
    }

    fn delete(&mut self, user: &User, name: &str) -> Result<()> {
        self.names().owned(user, name)?;
        self.remove(name);
        Ok(())
    }

    pub(crate) fn remove(&mut self, name: &str) {
        let Some(id) = self.catalog.names.remove(name) else { return };
        let version = self.version;
        self.catalog.touch(name, version);
        self.arrays.update(id, |array| {
            array.map.clear(version);
            array.overlay.clear(version);
            array.close_epoch(version);
            // Its readers are not given them, and a snapshot has its own copy.
            array.attrs = String::new();
        });
        self.overdrawn.remove(&id);
        self.locks.mark_stale(id);
    }

    fn rename(
        &mut self,
        user: &User,
        names: Vec<(String, String)>,
        replacing: &[String],
        unchanged_since: Option<Version>,
    ) -> Result<()> {
        for name in replacing {
            let array = self.names().owned(user, name)?;
            let changed = array.last_write.max(array.last_catalog_change);
            if unchanged_since.is_some_and(|since| changed > since) {
                return Err(Error::Refused(format!(
                    "{name:?} was changed or written meanwhile; run it again"
                )));
            }
        }
        let targets = self.check_rename(user, &names, replacing)?;
        self.check_deferred(user)?;
        self.apply_rename(&names, replacing, targets);
        Ok(())
    }

    /// Returns the array that is to get each name.
    pub(crate) fn check_rename<'a>(
        &self,
        user: &User,
        names: &'a [(String, String)],
        replacing: &[String],
    ) -> Result<BTreeMap<&'a String, ArrayId>> {
        let replacing = BTreeSet::from_iter(replacing);
        replacing.iter().try_for_each(|name| self.names().owned(user, name).map(drop))?;
        let sources: BTreeSet<_> = names.iter().map(|(from, _)| from).collect();
        let mut targets = BTreeMap::new();
        for (from, to) in names {
            check_name(to)?;
            self.check_may_stage(user, to)?;
            let id = self.names().owned(user, from)?.id;
            let is_vacated = sources.contains(to) || replacing.contains(to);
            let stays_taken = self.catalog.names.contains_key(to) && !is_vacated;
            if stays_taken || targets.insert(to, id).is_some() {
                return Err(taken(to));
            }
        }
        if sources.len() != names.len() || !sources.is_disjoint(&replacing) {
            return Err(Error::BadValue("an array is named twice; name each once".into()));
        }
        self.check_quota_to_restore(&targets, &replacing)?;
        self.shares().check_room_to_describe(
            user,
            user.uid,
            sources.iter().map(|from| weight_of_text(from)).sum(),
            targets.keys().map(|to| weight_of_text(to)).sum(),
        )?;
        Ok(targets)
    }

    pub(crate) fn apply_rename(
        &mut self,
        names: &[(String, String)],
        replacing: &[String],
        targets: BTreeMap<&String, ArrayId>,
    ) {
        replacing.iter().for_each(|name| self.remove(name));
        for (from, _) in names {
            self.catalog.names.remove(from);
            self.catalog.touch(from, self.version);
        }
        for (to, id) in targets {
            self.catalog.names.insert(to.clone(), id);
            self.catalog.touch(to, self.version);
            if !to.starts_with(STAGING_PREFIX) {
                self.overdrawn.remove(&id);
            }
            let version = self.version;
            self.edit_entry(id, |array| {
                if array.spec.name.starts_with(STAGING_PREFIX) && !to.starts_with(STAGING_PREFIX) {
                    array.published_at = version;
                }
                array.spec.name.clone_from(to);
            });
        }
    }

    /// Changes an array's name, attributes or permissions, and notes when.
    pub(crate) fn edit_entry(&mut self, id: ArrayId, edit: impl FnOnce(&mut Array)) {
        let version = self.version;
        self.keep_member_change(id);
        self.arrays.update(id, |array| {
            edit(array);
            array.last_catalog_change = version;
        });
    }

    fn set_attrs(
        &mut self,
        user: &User,
        name: &str,
        attrs: String,
        replacing: Option<String>,
    ) -> Result<()> {
        let array = self.names().described_by(user, name)?;
        if replacing.is_some_and(|replacing| replacing != array.attrs) {
            return Err(Error::Refused(format!("the attributes of {name:?} changed meanwhile")));
        }
        let spec = ArraySpec { attrs, ..array.spec.clone() };
        spec.check()?;
        let id = array.id;
        let (old_bytes, new_bytes) = (weight_of_text(&array.attrs), weight_of_text(&spec.attrs));
        self.shares().check_room_to_describe(user, array.access.owner, old_bytes, new_bytes)?;
        self.check_deferred(user)?;
        self.edit_entry(id, |array| array.attrs = spec.attrs);
        self.catalog.touch(name, self.version);
        Ok(())
    }

    fn snapshot(&mut self, user: &User, name: String, prefix: &str) -> Result<()> {
        check_name(&name)?;
        if self.catalog.snapshots.contains_key(&name) {
            return Err(Error::AlreadyExists(format!(
                "snapshot {name:?} already exists; delete it or choose another name"
            )));
        }
        let is_staged = |array: &Array| array.spec.name.starts_with(STAGING_PREFIX);
        let readable =
            || self.names().under(prefix).filter(|it| it.access.may_read(user) && !is_staged(it));
        let parts = prefix.split('/').filter(|part| !part.is_empty());
        let depth = parts.count() as u32;
        let weight = weight_of_snapshot_of(&name, readable().map(|it| (&it.spec, &*it.attrs)))
            + SNAPSHOT_DEPTH_BYTES;
        self.shares().check_catalog_room(user, user.uid, 0, weight)?;
        self.shares().check_flash(user, user.uid, 0)?;
        // It would keep a version as a view does.
        for (array, epoch) in readable().filter_map(|it| Some((it, it.epoch(self.version)?))) {
            self.shares().check_may_pin(user, array, epoch)?;
        }
        let arrays: Vec<_> = readable().map(|array| array.info(true)).collect();
        if arrays.is_empty() {
            return Err(Error::NotFound(format!(
                "there is no readable array under {prefix:.80}; `saltpan ls` lists the arrays"
            )));
        }
        self.check_deferred(user)?;
        let (version, created_s) = (self.version, self.arrays.unix_s);
        let snapshot =
            SnapshotInfo { name: name.clone(), owner: user.uid, version, created_s, arrays };
        if user.operator {
            self.catalog.operators.insert(user.uid);
        }
        self.recharge_snapshot(user.uid, 0, weight);
        for info in &snapshot.arrays {
            self.arrays.update(info.id, |array| _ = array.snapshots.insert(version, user.uid));
        }
        self.catalog.snapshots.insert(name, snapshot);
        self.snapshot_depths.insert(version, depth);
        Ok(())
    }

    fn delete_snapshot(&mut self, user: &User, name: &str) -> Result<()> {
        check_name(name)?;
        let Some(snapshot) = self.catalog.snapshots.get(name) else {
            return Err(Error::NotFound(format!("there is no snapshot {name:?}")));
        };
        if !user.operator && user.uid != snapshot.owner {
            return Err(Error::PermissionDenied(format!(
                "snapshot {name:?} belongs to user {}; ask them or an operator",
                snapshot.owner
            )));
        }
        for info in &snapshot.arrays {
            self.arrays.update(info.id, |array| _ = array.snapshots.remove(&snapshot.version));
            self.arrays.let_go(info.id, snapshot.version, snapshot.owner, self.version);
        }
        let purged = self.purged.remove(name).unwrap_or_default();
        let names_bytes: u64 = purged.iter().map(|name| weight_of_purged(name)).sum();
        self.snapshot_depths.remove(&snapshot.version);
        let weight = weight_of_snapshot(snapshot) + SNAPSHOT_DEPTH_BYTES;
        self.recharge_snapshot(snapshot.owner, weight + names_bytes, 0);
        self.catalog.snapshots.remove(name);
        Ok(())
    }

    /// Charges a snapshot's owner for its new weight, in place of its old one.
    pub(crate) fn recharge_snapshot(&mut self, owner: u32, old_bytes: u64, new_bytes: u64) {
        let cost = |memory_bytes| Cost { memory_bytes, ..Cost::default() };
        self.arrays.usage.recharge((owner, Account::Snapshots), cost(old_bytes), cost(new_bytes));
        self.catalog.snapshot_bytes = self.catalog.snapshot_bytes + new_bytes - old_bytes;
    }
}

pub(crate) fn taken(name: &str) -> Error {
    Error::AlreadyExists(format!("array {name:?} already exists; open it, or choose another name"))
}

fn check_mode(mode: u16) -> Result<()> {
    if mode > 0o777 {
        return Err(Error::BadValue(format!("bad mode {mode:#o}; use one like 0o640")));
    }
    Ok(())
}

fn check_handover(user: &User, old: Access, new: Access) -> Result<()> {
    check_mode(new.mode)?;
    let own_group = new.group == old.group || user.gids.contains(&new.group);
    if user.operator || (new.owner == old.owner && own_group) {
        return Ok(());
    }
    let advice = "only an operator may give an array to another user, or to a group of others";
    Err(Error::PermissionDenied(advice.into()))
}
