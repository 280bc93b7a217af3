//! Keeping or undoing a change that is in doubt.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::{
    ArrayId, ArrayInfo, ArraySpec, Doubt, Error, GroupInfo, Outcome, Result, STAGING_PREFIX, User,
    Version,
};

use super::records::{Other, Record};
use crate::Directory;
use crate::arrays::{Array, Metadata};
use crate::budget::StepBudget;
use crate::snapshot::Snapshot;
use crate::tree::STAGING;

impl Directory {
    /// The ids of what undoing has to make again come from `fresh_id`.
    pub(crate) fn settle_doubt(
        &mut self,
        user: &User,
        id: u64,
        outcome: Outcome,
        fresh_id: ArrayId,
    ) -> Result<()> {
        let doubts = &mut self.arrays.doubts;
        if let Some(&settled) = doubts.settled.get(&id) {
            let done = if settled == Outcome::Committed { "kept" } else { "undone" };
            let refusal =
                Error::bad_value(format!("change {id} has been {done}, and that is final"));
            return if settled == outcome { Ok(()) } else { Err(refusal) };
        }
        if doubts.open.get(&id).is_some_and(|record| !may_settle(user, &record.doubt)) {
            return Err(Error::permission_denied(format!(
                "change {id} is not user {}'s alone; ask its owner or an operator",
                user.uid
            )));
        }
        doubts.open.get(&id).map_or(Ok(()), |record| doubts.check_turn(record, outcome))?;
        let record = doubts.remove(id).ok_or_else(|| {
            Error::not_found(format!("no change {id} is in doubt; `saltpan doubts` lists them"))
        })?;
        if outcome == Outcome::Refused
            && let Err(error) = self.restore_names(&record.doubt, fresh_id)
        {
            self.arrays.doubts.insert(record);
            return Err(error);
        }
        let own = record.own_snapshots().cloned().map(Other::MadeSnapshot);
        let undone = record.others.iter().rev().filter(|_| outcome == Outcome::Refused).cloned();
        let done = Vec::from_iter(own.chain(undone).filter_map(|it| self.undo_other(it)));
        match &mut self.arrays.doubts.replayed {
            Some(replayed) => {
                replayed.push(Other::Closed { record, outcome: Some(outcome) });
                replayed.extend(done);
            }
            None => self.make_final(record, outcome),
        }
        Ok(())
    }

    /// The part of a decision that cannot be taken back.
    fn make_final(&mut self, record: Record, outcome: Outcome) {
        if outcome == Outcome::Committed {
            // A repeat of one of them is told its version again, and where its rows went.
            record.doubt.transactions.iter().for_each(|&txn| self.outcomes.remember(txn));
            record.others.into_iter().for_each(|it| self.keep_other(it));
        } else {
            for other in &record.others {
                if let Other::MadeReceipt(name) = other
                    && let Some(receipt) = self.arrays.tree.find(name)
                {
                    self.remove(receipt);
                }
            }
        }
        self.arrays.doubts.settled.insert(record.doubt.id, outcome);
    }

    fn keep_other(&mut self, other: Other) {
        match other {
            Other::DeletedSnapshot { snapshot, .. } if self.is_back(&snapshot) => {}
            Other::DeletedSnapshot { snapshot, .. } => self.let_go_of(&snapshot),
            // It fails only if nothing is left to purge.
            Other::Purge { user, name } => _ = self.purge(&user, &name, None),
            Other::PlannedPurge { purge, .. } => self.apply_purge(&purge),
            Other::Closed { record, outcome: Some(outcome) } => self.make_final(record, outcome),
            Other::MadeSnapshot(_)
            | Other::MadeReceipt(_)
            | Other::Quota { .. }
            | Other::GroupQuota { .. }
            | Other::Closed { .. }
            | Other::Reopened(_) => {}
        }
    }

    /// Whether a later undo has brought a deleted snapshot back, or put its deletion in doubt again.
    fn is_back(&self, deleted: &Snapshot) -> bool {
        let doubts = &self.arrays.doubts;
        let in_doubt = doubts.open.values().flat_map(Record::deleted);
        let mut all =
            self.catalog.snapshots.get(&deleted.name).map(|it| &**it).into_iter().chain(in_doubt);
        all.any(|it| it.name == deleted.name && it.version == deleted.version)
    }

    /// Returns what it did, which can be undone in turn.
    fn undo_other(&mut self, other: Other) -> Option<Other> {
        match other {
            Other::MadeSnapshot(name) => {
                let deletion = self.deletion_of(&name);
                self.delete_snapshot(&operator(), &name, None).ok().and(deletion)
            }
            Other::DeletedSnapshot { snapshot, purged } => {
                let name = snapshot.name.clone();
                self.add_snapshot(snapshot, purged);
                Some(Other::MadeSnapshot(name))
            }
            Other::GroupQuota { gid, old_bytes } => {
                let change = self.group_quota_change_of(gid);
                self.set_group_quota(gid, old_bytes);
                Some(change)
            }
            Other::Quota { uid, old_bytes } => {
                let change = self.quota_change_of(uid);
                self.set_quota(uid, old_bytes);
                Some(change)
            }
            Other::Closed { record, .. } => {
                let id = record.doubt.id;
                self.open_doubt(record);
                Some(Other::Reopened(id))
            }
            Other::Reopened(id) => {
                self.arrays.doubts.remove(id).map(|record| Other::Closed { record, outcome: None })
            }
            Other::Purge { .. } | Other::PlannedPurge { .. } | Other::MadeReceipt(_) => None,
        }
    }

    /// Makes all that is at or under a doubt's names as its first snapshot has it. An array is a new
    /// one if its bytes have changed, as after any restore.
    fn restore_names(&mut self, doubt: &Doubt, fresh_id: ArrayId) -> Result<()> {
        let before = doubt.before.as_ref().map(|name| self.names().snapshot(name)).transpose()?;
        let (version, arrays, groups) = before.map_or_else(Default::default, |it: &Snapshot| {
            let groups = Vec::from_iter(it.groups.iter().map(|group| GroupInfo::clone(group)));
            (it.version, Vec::from_iter(it.arrays.iter().cloned()), groups)
        });
        let present = doubt.names.iter().flat_map(|name| self.names().under(name, ""));
        let present = Vec::from_iter(present.map(|it| it.record));
        let is_intact = |it: &&&Array| it.last_write.max(it.last_append) <= version;
        let mut intact = BTreeSet::from_iter(present.iter().filter(is_intact).map(|it| it.id));
        let present = Vec::from_iter(present.iter().map(|it| it.id));
        let mut fresh_ids = (0..).map(|number| fresh_id.derived(number));
        let changed = arrays.iter().filter(|it| !intact.contains(&it.id));
        let copies = self.copy_all(changed.zip(&mut fresh_ids), version)?;

        // Nothing fails from here on.
        let now = self.version;
        present.iter().rev().for_each(|&id| self.arrays.tree.detach(id, now));
        let mut unused = BTreeSet::from_iter(present);
        for (group, fresh_id) in groups.into_iter().zip(fresh_ids) {
            let id = if intact.remove(&group.id) { group.id } else { fresh_id };
            unused.remove(&id);
            self.put_group_back(id, group);
        }
        for array in arrays {
            let id = copies.get(&array.id).copied().unwrap_or(array.id);
            unused.remove(&id);
            self.put_back(id, array);
        }
        unused.iter().for_each(|&id| self.arrays.tree.delete(id, now));
        self.free_deleted(unused);
        Ok(())
    }

    /// Makes hidden arrays that share the bytes which others had at `version`: all of them, or none.
    /// Returns the id of each copy, by its original's.
    fn copy_all<'a>(
        &mut self,
        mut originals: impl Iterator<Item = (&'a ArrayInfo, ArrayId)>,
        version: Version,
    ) -> Result<BTreeMap<ArrayId, ArrayId>> {
        let (mut copies, now) = (BTreeMap::new(), self.version);
        let copied = originals.try_for_each(|(original, id)| {
            let (leaf, bytes) = (format!("undo-{id}"), 0..original.spec.bytes());
            let name = format!("{STAGING_PREFIX}{leaf}");
            if self.arrays.get(id).is_some() || self.arrays.tree.find(&name).is_some() {
                return Err(Error::unavailable(format!("array id {id} is in use; try again")));
            }
            let spec = ArraySpec { name: name.clone(), ..original.spec.clone() };
            self.arrays.insert(Array::new(id, spec, original.access, now));
            self.arrays.tree.insert(id, &name, false);
            self.arrays.tree.attach(id, (STAGING, &leaf), None, now);
            copies.insert(original.id, id);
            if bytes.is_empty() {
                return Ok(());
            }
            let (source, budget) = ((original.id, version), StepBudget::unlimited());
            // Only its owner may fill a hidden array.
            let user = User { uid: original.access.owner, ..operator() };
            self.without_limits(|it| it.reflink(&user, source, &name, &bytes, &budget)).map(drop)
        });
        if copied.is_err() {
            copies.values().for_each(|&id| self.remove(id));
        }
        copied.map(|()| copies)
    }

    fn put_group_back(&mut self, id: ArrayId, group: GroupInfo) {
        let GroupInfo { name, attrs, layout, access, position, unsettled, modified_s, .. } = group;
        let record = Array::of_group(id, &name, [&attrs, &layout], access, self.version);
        let spec = ArraySpec { attrs, storage: layout, ..record.spec.clone() };
        if self.arrays.tree.node(id).is_none() {
            self.arrays.insert(record);
            self.arrays.tree.insert(id, &name, true);
        }
        self.arrays.tree.group_mut(id).into_iter().for_each(|it| it.is_unsettled = unsettled);
        self.put_back(
            id,
            ArrayInfo {
                id,
                spec,
                access,
                written_bytes: 0,
                modified_s,
                position,
                external_bytes: 0,
                shared_bytes: 0,
                archived_bytes: 0,
                placement: Default::default(),
            },
        );
    }

    /// Gives a node the name, place, metadata and permissions of `old`, whose group has been put back.
    fn put_back(&mut self, id: ArrayId, mut old: ArrayInfo) {
        let (tree, now) = (&mut self.arrays.tree, self.version);
        tree.detach(id, now);
        tree.attach(id, tree.nearest(&old.spec.name), Some(old.position), now);
        self.arrays.update(id, |record| {
            record.metadata = Metadata::take_from(&mut old.spec);
            (record.spec.name, record.access) = (old.spec.name, old.access);
            (record.last_catalog_change, record.modified_s) = (now, old.modified_s);
        });
    }
}

fn may_settle(user: &User, doubt: &Doubt) -> bool {
    user.operator || doubt.owner == Some(user.uid)
}

fn operator() -> User {
    User { uid: 0, gids: vec![0], operator: true, job: None }
}
