//! Making named snapshots.
//!
//! One log entry lists about 600 names. If there are more, the catalog is [captured](Capture) at
//! that entry's version, and each repeat of the command lists the next part. Nobody else waits meanwhile,
//! except for the makers of other large snapshots: a checkpoint has a capture's tree twice.

use std::collections::BTreeSet;
use std::sync::Arc;

use saltpan_proto::{
    ArrayId, ArrayInfo, Error, GroupInfo, Result, STAGING_PREFIX, TxnId, User, check_name,
};

use crate::Directory;
use crate::arrays::Capture;
use crate::budget::{SNAPSHOT_STEPS, StepBudget, VISIT_STEPS, steps_to_copy};
use crate::catalog::Unfinished;
use crate::footprint::{weight_of_copy, weight_of_purged, weight_of_snapshot, weight_with_purged};
use crate::outcomes::{Attempt, TxnState};
use crate::rules::names::Named;
use crate::snapshot::Snapshot;
use crate::usage::{Account, Cost};

/// What one log entry adds to a snapshot.
#[derive(Default)]
struct Part {
    arrays: Vec<ArrayInfo>,
    groups: Vec<GroupInfo>,
    /// The ids of the saved records that it has passed, whether or not it lists them.
    passed: Vec<ArrayId>,
    has_met_arrays: bool,
    /// The sort key at which it stops, unless it is the last.
    stops_at: Option<String>,
}

impl Directory {
    /// Unless it `needs_arrays`, a tree of empty groups will do.
    pub(crate) fn snapshot(
        &mut self,
        (txn, user): (TxnId, &User),
        (name, prefix): (String, String),
        needs_arrays: bool,
        budget: &StepBudget,
    ) -> Result<Attempt> {
        check_name(&name)?;
        self.arrays.doubts.check_snapshot(Some(&name))?;
        self.arrays.doubts.check_tree(&prefix)?;
        if self.catalog.snapshots.contains_key(&name) {
            return Err(Error::already_exists(format!(
                "snapshot {name:?} already exists; delete it or choose another name"
            )));
        }
        self.discard_abandoned_snapshot();
        let begun = self.catalog.unfinished.as_ref().filter(|it| it.txn == txn);
        let begun = begun.cloned().zip(self.arrays.capture.clone());
        let is_new = begun.is_none();
        if is_new && let Some(wait) = self.check_earlier_snapshots(user.uid)? {
            return Ok(wait);
        }
        let (mut unfinished, capture) =
            begun.unwrap_or_else(|| self.begin_snapshot((txn, user), name, prefix));
        let first_bytes = if is_new { weight_of_snapshot(&unfinished.snapshot) } else { 0 };
        let part = self.next_part(&capture, budget.left().min(SNAPSHOT_STEPS), first_bytes)?;
        unfinished.has_met_arrays |= part.has_met_arrays;
        unfinished.has_met_readable |= !part.arrays.is_empty();
        let has_groups = !(unfinished.snapshot.groups.is_empty() && part.groups.is_empty());
        let is_of_use = unfinished.has_met_readable
            || (has_groups && !unfinished.has_met_arrays && !needs_arrays);
        if part.stops_at.is_none() && !is_of_use {
            return Err(Error::not_found(format!(
                "there is no readable array under {:.80}; `saltpan ls` lists the arrays",
                capture.prefix
            )));
        }
        self.check_deferred(user)?;
        if is_new && part.stops_at.is_some() && !self.take_turn(user.uid, txn) {
            return Ok(Attempt::Queued);
        } else if !is_new {
            // The clones must be the only ones, or each change to them would copy its path.
            (self.catalog.unfinished, self.arrays.capture) = (None, None);
        }
        self.catalog.operators.extend(user.operator.then_some(user.uid));
        self.recharge_snapshot(user.uid, 0, first_bytes);
        Ok(self.add_part(unfinished, capture, part))
    }

    /// Has a snapshot wait if its user's quota may have no room for what their others keep. Only a collection
    /// charges for that, or ends the charge for a deleted one, and one silent node holds collections up.
    fn check_earlier_snapshots(&self, uid: u32) -> Result<Option<Attempt>> {
        if !self.membership().quotas.contains_key(&uid) {
            return Ok(None);
        }
        let Some(bytes) = self.arrays.uncharged_bytes(uid) else {
            let why = "what this user's snapshots keep has yet to be counted; try again";
            return Ok(Some(Attempt::AwaitsCollection(Error::unavailable(why))));
        };
        let is_unsettled = bytes > 0 || self.arrays.has_let_go(uid);
        let refusal = self.shares().check_quota(uid, 0, bytes).err();
        Ok(refusal.filter(|_| is_unsettled).map(Attempt::AwaitsCollection))
    }

    fn begin_snapshot(
        &self,
        (txn, user): (TxnId, &User),
        name: String,
        prefix: String,
    ) -> (Unfinished, Capture) {
        let (owner, version, created_s) = (user.uid, self.version, self.arrays.unix_s);
        let ancestors = self.names().ancestors(&prefix);
        let snapshot =
            Snapshot { name, owner, version, created_s, ancestors, ..Snapshot::default() };
        let (purged, has_met_arrays, has_met_readable, listed_to, saved) = Default::default();
        let (user, tree) = (user.clone(), self.arrays.tree.clone());
        (
            Unfinished { txn, snapshot, purged, has_met_arrays, has_met_readable },
            Capture { version, user, prefix, tree, listed_to, saved },
        )
    }

    /// Checks that its user has room for it, and for `more_bytes`, before it copies anything.
    fn next_part(&self, capture: &Capture, steps: u64, more_bytes: u64) -> Result<Part> {
        let Capture { user, prefix, tree, listed_to, saved, .. } = capture;
        let is_hidden = format!("{prefix}/").starts_with(STAGING_PREFIX);
        let (budget, mut part) = (StepBudget::of_steps(steps), Part::default());
        let mut kept = Vec::new();
        for visit in tree.listing(prefix, listed_to, None).take_while(|_| !is_hidden) {
            let old = saved.get(&visit.id).map(|it| &it.record);
            let Some(record) = old.or_else(|| self.arrays.get(visit.id)) else { continue };
            part.passed.extend(old.map(|it| it.id));
            part.has_met_arrays |= !record.is_group;
            let steps = VISIT_STEPS + steps_to_copy(record.text_bytes() + user.gids.len());
            part.stops_at = (!budget.try_spend(steps)).then(|| visit.sort_key());
            if record.is_group || record.may_read(user) {
                kept.push(Named { visit, record });
            }
            if part.stops_at.is_some() {
                break;
            }
        }
        let bytes = kept.iter().map(|it| weight_of_copy(it.text_bytes())).sum::<u64>();
        self.shares().check_catalog_room(user, user.uid, 0, bytes + more_bytes)?;
        self.shares().check_flash(user, user.uid, 0)?;
        for named in kept {
            let old = saved.get(&named.record.id);
            if named.record.is_group {
                part.groups.push(named.group_info(true));
                continue;
            }
            // It would keep a version as a view does.
            let array = old.and_then(|_| self.arrays.get(named.record.id)).unwrap_or(named.record);
            if let Some(epoch) = array.epoch(capture.version) {
                self.shares().check_may_pin(user, array, epoch)?;
            }
            let info = named.array_info(true);
            let written_bytes = old.map_or(info.written_bytes, |it| it.stored_bytes);
            let external_bytes = old.map_or(info.external_bytes, |it| it.external_bytes);
            let archived_bytes = old.map_or(info.archived_bytes, |it| it.archived_bytes);
            part.arrays.push(ArrayInfo { written_bytes, external_bytes, archived_bytes, ..info });
        }
        Ok(part)
    }

    /// Whether a large snapshot may begin now. If not, it has a place in the queue, or its user has.
    fn take_turn(&mut self, uid: u32, txn: TxnId) -> bool {
        let waiting = &mut self.catalog.waiting;
        waiting.retain(|&(_, txn)| self.outcomes.state(txn) == TxnState::Undecided);
        if waiting.iter().all(|&(user, _)| user != uid) {
            waiting.push_back((uid, txn));
        }
        let is_turn = self.catalog.unfinished.is_none() && waiting.front() == Some(&(uid, txn));
        is_turn && waiting.pop_front().is_some()
    }

    fn add_part(
        &mut self,
        mut unfinished: Unfinished,
        mut capture: Capture,
        part: Part,
    ) -> Attempt {
        let Unfinished { snapshot, purged, .. } = &mut unfinished;
        let (owner, version) = (snapshot.owner, snapshot.version);
        let mut bytes: u64 = part.groups.iter().map(|it| weight_of_copy(it.text_bytes())).sum();
        snapshot.groups.extend(part.groups.into_iter().map(Arc::new));
        for array in part.arrays {
            // Saving its record marked it, and only a purge takes a mark away.
            let is_purged = capture.saved.contains_key(&array.id)
                && self.arrays.get(array.id).is_none_or(|it| !it.snapshots.contains_key(&version));
            if !is_purged {
                self.arrays.set_snapshot(array.id, version, Some(owner));
                bytes += weight_of_copy(array.spec.text_bytes());
                snapshot.arrays.push(array);
            } else if !array.spec.scratch {
                bytes += weight_of_purged(&array.spec.name);
                purged.insert(array.spec.name);
            }
        }
        self.recharge_snapshot(owner, 0, bytes);
        let Some(listed_to) = part.stops_at else {
            self.show_snapshot(unfinished.snapshot, unfinished.purged);
            return Attempt::Published(Vec::new());
        };
        part.passed.iter().for_each(|id| _ = capture.saved.remove(id));
        self.arrays.capture = Some(Capture { listed_to, ..capture });
        self.catalog.unfinished = Some(unfinished);
        Attempt::Staged
    }

    /// Adds a whole snapshot. `purged` are the names of the arrays that have been purged from it.
    pub(crate) fn add_snapshot(&mut self, snapshot: Snapshot, purged: BTreeSet<String>) {
        let Snapshot { owner, version, .. } = snapshot;
        self.free_discarded_at(version);
        self.recharge_snapshot(owner, 0, weight_with_purged(&snapshot, &purged));
        for info in snapshot.arrays.iter() {
            self.arrays.set_snapshot(info.id, version, Some(owner));
        }
        self.show_snapshot(snapshot, purged);
    }

    fn show_snapshot(&mut self, snapshot: Snapshot, purged: BTreeSet<String>) {
        if !purged.is_empty() {
            self.purged.insert(snapshot.name.clone(), purged);
        }
        self.catalog.snapshots.insert(snapshot.name.clone(), snapshot.into());
    }

    /// Charges a snapshot's owner for its new weight, in place of its old one.
    pub(crate) fn recharge_snapshot(&mut self, owner: u32, old_bytes: u64, new_bytes: u64) {
        let cost = |memory_bytes| Cost { memory_bytes, ..Cost::default() };
        self.arrays.usage.recharge((owner, Account::Snapshots), cost(old_bytes), cost(new_bytes));
        self.catalog.snapshot_bytes = self.catalog.snapshot_bytes + new_bytes - old_bytes;
    }
}
