//! Making and deleting named snapshots.

use std::collections::BTreeSet;

use saltpan_proto::{
    ArrayId, ArrayInfo, Conflict, Error, Result, STAGING_PREFIX, SnapshotInfo, User, Version,
    check_name,
};

use crate::Directory;
use crate::commands::conditions::is_later;
use crate::footprint::{weight_of_purged, weight_of_snapshot, weight_of_snapshot_of};
use crate::rules::names::not_owned;
use crate::usage::{Account, Cost};

impl Directory {
    pub(crate) fn snapshot(&mut self, user: &User, name: String, prefix: &str) -> Result<()> {
        check_name(&name)?;
        self.arrays.doubts.check_snapshot(Some(&name))?;
        self.arrays.doubts.check_tree(prefix)?;
        if self.catalog.snapshots.contains_key(&name) {
            return Err(Error::AlreadyExists(format!(
                "snapshot {name:?} already exists; delete it or choose another name"
            )));
        }
        let is_hidden = format!("{prefix}/").starts_with(STAGING_PREFIX);
        let all = || self.names().under(prefix, "").take_while(|_| !is_hidden);
        let kept =
            Vec::from_iter(all().filter(|it| it.record.is_group || it.record.may_read(user)));
        let readable = || kept.iter().map(|it| it.record).filter(|it| !it.is_group);
        let ancestors = self.names().ancestors(prefix);
        let texts =
            kept.iter().map(|it| it.text_bytes()).chain(ancestors.iter().map(|it| it.text_bytes()));
        self.shares().check_catalog_room(user, user.uid, 0, weight_of_snapshot_of(&name, texts))?;
        self.shares().check_flash(user, user.uid, 0)?;
        // It would keep a version as a view does.
        for (array, epoch) in readable().filter_map(|it| Some((it, it.epoch(self.version)?))) {
            self.shares().check_may_pin(user, array, epoch)?;
        }
        let (mut arrays, mut groups) = (Vec::new(), Vec::new());
        kept.into_iter().for_each(|it| match it.record.is_group {
            true => groups.push(it.group_info(true)),
            false => arrays.push(it.array_info(true)),
        });
        if arrays.is_empty() && (groups.is_empty() || all().any(|it| !it.record.is_group)) {
            return Err(Error::NotFound(format!(
                "there is no readable array under {prefix:.80}; `saltpan ls` lists the arrays"
            )));
        }
        self.check_deferred(user)?;
        let (owner, version, created_s) = (user.uid, self.version, self.arrays.unix_s);
        let snapshot = SnapshotInfo { name, owner, version, created_s, arrays, groups, ancestors };
        if user.operator {
            self.catalog.operators.insert(owner);
        }
        self.add_snapshot(snapshot, BTreeSet::new());
        Ok(())
    }

    /// `purged` are the names of the arrays that have been purged from it.
    pub(crate) fn add_snapshot(&mut self, snapshot: SnapshotInfo, purged: BTreeSet<String>) {
        let SnapshotInfo { owner, version, .. } = snapshot;
        self.recharge_snapshot(owner, 0, weight_with(&snapshot, &purged));
        for info in &snapshot.arrays {
            self.arrays.set_snapshot(info.id, version, Some(owner));
        }
        if !purged.is_empty() {
            self.purged.insert(snapshot.name.clone(), purged);
        }
        self.catalog.snapshots.insert(snapshot.name.clone(), snapshot.into());
    }

    pub(crate) fn delete_snapshot(
        &mut self,
        user: &User,
        name: &str,
        unchanged_since: Option<Version>,
    ) -> Result<()> {
        check_name(name)?;
        self.arrays.doubts.check_may_delete_snapshot(name)?;
        let Some(snapshot) = self.catalog.snapshots.get(name) else {
            return Err(Error::NotFound(format!("there is no snapshot {name:?}")));
        };
        if !user.operator && user.uid != snapshot.owner {
            return Err(not_owned("snapshot", name, snapshot.owner));
        } else if is_later(snapshot.version, unchanged_since) {
            return Err(Conflict::Made.of(name));
        }
        // Whoever has overwritten or deleted one of its arrays since may have relied on it.
        let is_replaced =
            |info: &&ArrayInfo| is_later(self.last_replaced(info.id), unchanged_since);
        if let Some(info) = unchanged_since.and_then(|_| snapshot.arrays.iter().find(is_replaced)) {
            return Err(Conflict::Written.of(&info.spec.name));
        }
        let purged = self.purged.remove(name).unwrap_or_default();
        if let Some(snapshot) = self.catalog.snapshots.remove(name) {
            self.let_go_of(&snapshot);
            self.recharge_snapshot(snapshot.owner, weight_with(&snapshot, &purged), 0);
        }
        Ok(())
    }

    /// When an array was last overwritten, or deleted. If that is under way, it is now.
    fn last_replaced(&self, id: ArrayId) -> Version {
        match self.arrays.get(id) {
            Some(array) if !array.is_being_published() && !self.arrays.tree.is_deleted(id) => {
                array.last_overwrite
            }
            _ => self.version,
        }
    }

    /// Its arrays no longer keep a snapshot's version.
    pub(crate) fn let_go_of(&mut self, snapshot: &SnapshotInfo) {
        for info in &snapshot.arrays {
            self.arrays.set_snapshot(info.id, snapshot.version, None);
            self.arrays.let_go(info.id, snapshot.version, snapshot.owner, self.version);
        }
    }

    /// Charges a snapshot's owner for its new weight, in place of its old one.
    pub(crate) fn recharge_snapshot(&mut self, owner: u32, old_bytes: u64, new_bytes: u64) {
        let cost = |memory_bytes| Cost { memory_bytes, ..Cost::default() };
        self.arrays.usage.recharge((owner, Account::Snapshots), cost(old_bytes), cost(new_bytes));
        self.catalog.snapshot_bytes = self.catalog.snapshot_bytes + new_bytes - old_bytes;
    }
}

fn weight_with(snapshot: &SnapshotInfo, purged: &BTreeSet<String>) -> u64 {
    weight_of_snapshot(snapshot) + purged.iter().map(|name| weight_of_purged(name)).sum::<u64>()
}
