//! Taking an array's past away from everyone but its owner.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::proto::directory::Rules;
use crate::proto::{ArrayId, Conflict, Result, User, Version, check_name};

use crate::directory::Directory;
use crate::directory::arrays::Array;
use crate::directory::catalog::Unfinished;
use crate::directory::commands::conditions::is_later;
use crate::directory::doubts::records::Purge;
use crate::directory::footprint::{weight_of_copy, weight_of_purged};
use crate::directory::rules::names::not_owned;
use crate::directory::snapshot::Snapshot;

impl Directory {
    /// Removes the array `name` from other users' snapshots, and closes to them every version before
    /// this one. Deleted arrays that had the name are purged too: they are the usual reason. So are those
    /// that a snapshot has under this name, which may have been renamed since, and all the forms of each.
    pub(crate) fn purge(
        &mut self,
        user: &User,
        name: &str,
        unchanged_since: Option<Version>,
    ) -> Result<()> {
        let purge = self.plan_purge(user, name, unchanged_since)?;
        self.apply_purge(&purge);
        Ok(())
    }

    /// What [`Self::purge`] would do now.
    pub(crate) fn plan_purge(
        &self,
        user: &User,
        name: &str,
        unchanged_since: Option<Version>,
    ) -> Result<Purge> {
        check_name(name)?;
        self.arrays.doubts.check_name(name)?;
        let deleted = (self.arrays.old())
            .filter(|it| it.is_deleted() && it.spec.name == name && it.target.is_none());
        let in_doubt =
            self.arrays.doubts.deleted_snapshots().filter(|_| self.follows(Rules::Format9));
        let snapshots = self.catalog.snapshots.values().map(Arc::as_ref).chain(in_doubt);
        let listed = snapshots.filter_map(|snapshot| Some(snapshot.arrays.named(name)?.id));
        let captured = self.arrays.capture.as_ref().and_then(|capture| {
            let array = self.arrays.get(capture.tree.find(name)?)?;
            (capture.has(array) || !self.follows(Rules::Format9)).then_some(array.id)
        });
        let named = self.names().named(name).into_iter().map(|it| it.id);
        let mut found = BTreeSet::from_iter(named.chain(listed).chain(captured));
        let deleted =
            Vec::from_iter(deleted.map(|it| it.id).chain(self.arrays.tree.find_deleted(name)));
        let successions = &self.arrays.successions;
        let former = deleted.iter().filter_map(|&id| successions.key_of(id));
        let mut keys = BTreeSet::from_iter(former.chain(successions.last_named(name)));
        // An array that was only rewritten under this name, and lives on under another, is not meant.
        keys.retain(|&key| !successions.forms(key).any(|id| self.arrays.tree.is_visible(id)));
        keys.extend(found.iter().filter_map(|&id| successions.key_of(id)));
        found.extend(deleted.into_iter().filter(|&id| successions.key_of(id).is_none()));
        found.extend(keys.into_iter().flat_map(|key| successions.forms(key)));
        let found = found.into_iter().filter_map(|id| self.arrays.get(id));
        let found = Vec::from_iter(found.filter(|it| !it.is_group));
        let Some(any) = found.first() else {
            return self.names().named(name).map(|_| Purge::default());
        };
        let managed =
            || found.iter().filter(|array| self.arrays.access_now(array).may_manage(user));
        let owners = BTreeMap::from_iter(
            managed().map(|array| (array.id, self.arrays.access_now(array).owner)),
        );
        let last_change = |array: &&Array| {
            let last_snapshot = array.snapshots.keys().next_back().copied().unwrap_or_default();
            array.last_write.max(last_snapshot).max(self.names().entry_version(array.id))
        };
        if owners.is_empty() {
            return Err(not_owned("array", name, self.arrays.access_now(any).owner));
        } else if managed().any(|array| is_later(last_change(array), unchanged_since)) {
            return Err(Conflict::Changed.of(name));
        }
        Ok(Purge { version: self.version, owners })
    }

    /// A purge that was in doubt is applied late, and then leaves alone what has come since.
    pub(crate) fn apply_purge(&mut self, purge: &Purge) {
        let mut removed: BTreeMap<(Version, u32), Vec<ArrayId>> = BTreeMap::new();
        for (&id, &owner) in &purge.owners {
            let Some(array) = self.arrays.get(id) else { continue };
            let owners = [owner, self.arrays.access_now(array).owner];
            self.arrays.update(id, |array| {
                array.purged_at = array.purged_at.max(purge.version);
                for snapshot in
                    array.snapshots.extract_if(..purge.version, |_, uid| !owners.contains(uid))
                {
                    removed.entry(snapshot).or_default().push(id);
                }
            });
        }
        for (&(version, uid), ids) in &removed {
            ids.iter().for_each(|&id| self.arrays.let_go(id, version, uid, self.version));
        }
        let mut charges = Vec::new();
        for snapshot in self.catalog.snapshots.values_mut() {
            if let Some(ids) = removed.get(&(snapshot.version, snapshot.owner)) {
                let names = self.purged.entry(snapshot.name.clone()).or_default();
                charges.push(remove_from(Arc::make_mut(snapshot), ids, names));
            }
        }
        self.purged.retain(|_, names| !names.is_empty());
        if let Some(Unfinished { snapshot, purged, .. }) = &mut self.catalog.unfinished
            && let Some(ids) = removed.get(&(snapshot.version, snapshot.owner))
        {
            charges.push(remove_from(snapshot, ids, purged));
        }
        for (owner, old_bytes, new_bytes) in charges {
            self.recharge_snapshot(owner, old_bytes, new_bytes);
        }
        if self.follows(Rules::Format9) {
            self.purge_snapshots_in_doubt(purge);
        }
    }

    /// A snapshot whose deletion is in doubt must not come back with what has been purged.
    fn purge_snapshots_in_doubt(&mut self, purge: &Purge) {
        let mut removed = Vec::new();
        for (snapshot, names) in self.arrays.doubts.deleted_snapshots_mut() {
            let Snapshot { version, owner: uid, .. } = *snapshot;
            for (&id, &owner) in &purge.owners {
                if version < purge.version && uid != owner && snapshot.arrays.get(id).is_some() {
                    remove_from(snapshot, &[id], names);
                    removed.push((id, version, uid));
                }
            }
        }
        for (id, version, uid) in removed {
            self.arrays.set_snapshot(id, version, None);
            self.arrays.let_go(id, version, uid, self.version);
        }
    }
}

/// Returns its owner, what the arrays weighed in it, and what their names do.
fn remove_from(
    snapshot: &mut Snapshot,
    ids: &[ArrayId],
    purged: &mut BTreeSet<String>,
) -> (u32, u64, u64) {
    let (mut old_bytes, mut new_bytes) = (0, 0);
    for array in ids.iter().filter_map(|&id| snapshot.arrays.remove(id)) {
        old_bytes += weight_of_copy(array.spec.text_bytes());
        if !array.spec.scratch {
            new_bytes += weight_of_purged(&array.spec.name);
            purged.insert(array.spec.name.clone());
        }
    }
    (snapshot.owner, old_bytes, new_bytes)
}
