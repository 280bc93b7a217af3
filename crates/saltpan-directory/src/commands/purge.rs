//! Taking an array's past away from everyone but its owner.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use saltpan_proto::{ArrayId, ArrayInfo, Conflict, Result, User, Version, check_name};

use crate::Directory;
use crate::arrays::Array;
use crate::commands::conditions::is_later;
use crate::footprint::{weight_of_purged, weight_of_snapshot};
use crate::rules::names::not_owned;

/// The most names in one answer.
const PAGE_NAMES: usize = 256;

impl Directory {
    /// Removes the array `name` from other users' snapshots, and closes to them every version before
    /// this one. Deleted arrays that had the name are purged too: they are the usual reason. So are those
    /// that a snapshot has under this name, which may have been renamed since.
    pub(crate) fn purge(
        &mut self,
        user: &User,
        name: &str,
        unchanged_since: Option<Version>,
    ) -> Result<()> {
        check_name(name)?;
        self.arrays.doubts.check_name(name)?;
        let deleted = (self.arrays.old())
            .filter(|it| it.is_deleted() && it.spec.name == name && it.target.is_none());
        let listed = self.catalog.snapshots.values().flat_map(|snapshot| &snapshot.arrays);
        let listed = listed.filter(|array| array.spec.name == name).map(|array| array.id);
        let others = listed.chain(self.arrays.tree.find_deleted(name));
        let found: Vec<&Array> = (self.names().named(name).into_iter().chain(deleted))
            .chain(others.filter_map(|id| self.arrays.get(id)))
            .filter(|it| !it.is_group)
            .collect();
        let Some(any) = found.first() else { return self.names().named(name).map(drop) };
        let managed = || found.iter().filter(|array| array.access.may_manage(user));
        let ids: BTreeSet<ArrayId> = managed().map(|array| array.id).collect();
        let last_change = |array: &&Array| {
            let last_snapshot = array.snapshots.keys().next_back().copied().unwrap_or_default();
            array.last_write.max(last_snapshot).max(self.names().entry_version(array.id))
        };
        if ids.is_empty() {
            return Err(not_owned("array", name, any.access.owner));
        } else if managed().any(|array| is_later(last_change(array), unchanged_since)) {
            return Err(Conflict::Changed.of(name));
        }
        let version = self.version;
        ids.iter().for_each(|&id| self.arrays.update(id, |array| array.purged_at = version));
        self.remove_from_others_snapshots(&ids);
        Ok(())
    }

    /// See [`Query::Purged`](saltpan_proto::directory::Query::Purged).
    pub(crate) fn purged_from(&self, snapshot: &str, after: &str) -> Result<Vec<String>> {
        self.names().snapshot(snapshot)?;
        let rest = (Bound::Excluded(after), Bound::Unbounded);
        let names = self.purged.get(snapshot).into_iter().flat_map(|it| it.range::<str, _>(rest));
        Ok(names.take(PAGE_NAMES).cloned().collect())
    }

    fn remove_from_others_snapshots(&mut self, ids: &BTreeSet<ArrayId>) {
        let mut removed: BTreeMap<Version, BTreeSet<ArrayId>> = BTreeMap::new();
        for &id in ids {
            self.arrays.update(id, |array| {
                let owner = array.access.owner;
                for (version, _) in array.snapshots.extract_if(.., |_, uid| *uid != owner) {
                    removed.entry(version).or_default().insert(id);
                }
            });
        }
        let mut charges = Vec::new();
        for snapshot in self.catalog.snapshots.values_mut() {
            if let Some(ids) = removed.get(&snapshot.version) {
                let snapshot = Arc::make_mut(snapshot);
                for &id in ids {
                    self.arrays.let_go(id, snapshot.version, snapshot.owner, self.version);
                }
                let old_bytes = weight_of_snapshot(snapshot);
                let mut names_bytes = 0;
                for ArrayInfo { spec, .. } in
                    snapshot.arrays.extract_if(.., |it| ids.contains(&it.id))
                {
                    if !spec.scratch {
                        names_bytes += weight_of_purged(&spec.name);
                        self.purged.entry(snapshot.name.clone()).or_default().insert(spec.name);
                    }
                }
                charges.push((
                    snapshot.owner,
                    old_bytes,
                    weight_of_snapshot(snapshot) + names_bytes,
                ));
            }
        }
        for (owner, old_bytes, new_bytes) in charges {
            self.recharge_snapshot(owner, old_bytes, new_bytes);
        }
    }
}
