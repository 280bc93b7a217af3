//! Deleting named snapshots. One is gone at once, and its arrays are let go a few thousand in each entry.

use crate::proto::{ArrayId, ArrayInfo, Conflict, Error, Result, User, Version, check_name};

use crate::directory::Directory;
use crate::directory::budget::{SNAPSHOT_STEPS, StepBudget, VISIT_STEPS};
use crate::directory::catalog::Discarded;
use crate::directory::commands::conditions::is_later;
use crate::directory::footprint::{weight_of_copy, weight_of_purged, weight_of_snapshot};
use crate::directory::outcomes::TxnState;
use crate::directory::rules::names::not_owned;
use crate::directory::snapshot::Snapshot;

/// To let one array go, which copies nothing.
const LET_GO_STEPS: u64 = VISIT_STEPS / 3;

impl Directory {
    pub(crate) fn delete_snapshot(
        &mut self,
        user: &User,
        name: &str,
        unchanged_since: Option<Version>,
    ) -> Result<()> {
        check_name(name)?;
        self.arrays.doubts.check_may_delete_snapshot(name)?;
        let Some(snapshot) = self.catalog.snapshots.get(name).map(|it| Snapshot::clone(it)) else {
            return Err(Error::NotFound(format!("there is no snapshot {name:?}")));
        };
        if !user.operator && user.uid != snapshot.owner {
            return Err(not_owned("snapshot", name, snapshot.owner));
        } else if is_later(snapshot.version, unchanged_since) {
            return Err(Conflict::Made.of(name));
        }
        // Whoever has overwritten or deleted one of its arrays since may have relied on it.
        if let Some(info) = unchanged_since.and_then(|since| self.find_replaced(&snapshot, since)) {
            return Err(Conflict::Written.of(&info.spec.name));
        }
        let purged = self.purged.remove(name).into_iter().flatten();
        self.recharge_snapshot(snapshot.owner, purged.map(|it| weight_of_purged(&it)).sum(), 0);
        self.catalog.snapshots.remove(name);
        self.catalog.discarded.push_front(Discarded { snapshot, unlisted: Default::default() });
        self.free_discarded();
        Ok(())
    }

    /// Such an array has old versions, unless that change is still under way.
    fn find_replaced<'a>(&self, snapshot: &'a Snapshot, since: Version) -> Option<&'a ArrayInfo> {
        let is_replaced = |info: &&ArrayInfo| self.last_replaced(info.id) > since;
        if snapshot.arrays.len() as u64 <= SNAPSHOT_STEPS / VISIT_STEPS {
            return snapshot.arrays.iter().find(is_replaced);
        }
        let tree = &self.arrays.tree;
        let deleted = tree.deleted_tops().flat_map(|top| tree.under(top)).map(|it| it.id);
        let changed = (self.arrays.old().map(|it| it.id))
            .chain(self.batches.arrays_being_published())
            .chain(deleted);
        changed.filter_map(|id| snapshot.arrays.get(id)).find(is_replaced)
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

    fn is_snapshot_abandoned(&self) -> bool {
        let unfinished = self.catalog.unfinished.as_ref();
        unfinished.is_some_and(|it| self.outcomes.state(it.txn) != TxnState::Undecided)
    }

    /// Discards the unfinished snapshot, if its transaction has been refused.
    pub(crate) fn discard_abandoned_snapshot(&mut self) {
        if self.is_snapshot_abandoned()
            && let Some((it, capture)) =
                self.catalog.unfinished.take().zip(self.arrays.capture.take())
        {
            let purged_bytes = it.purged.iter().map(|name| weight_of_purged(name)).sum();
            self.recharge_snapshot(it.snapshot.owner, purged_bytes, 0);
            let discarded = Discarded { snapshot: it.snapshot, unlisted: capture.saved };
            self.catalog.discarded.push_back(discarded);
        }
    }

    /// Lets the arrays of discarded snapshots go, for one log entry's time.
    pub(crate) fn free_discarded(&mut self) {
        self.discard_abandoned_snapshot();
        let budget = StepBudget::of_steps(SNAPSHOT_STEPS);
        while let Some(mut discarded) = self.catalog.discarded.pop_front() {
            while self.free_one_of(&mut discarded) {
                if !budget.try_spend(LET_GO_STEPS) {
                    return self.catalog.discarded.push_front(discarded);
                }
            }
        }
    }

    /// For a snapshot that is to come back, whose arrays must not be let go later.
    pub(crate) fn free_discarded_at(&mut self, version: Version) {
        while self.catalog.discarded.iter().any(|it| it.snapshot.version == version) {
            self.free_discarded();
        }
    }

    /// Returns whether there may be more.
    fn free_one_of(&mut self, Discarded { snapshot, unlisted }: &mut Discarded) -> bool {
        let (bytes, has_more) = if let Some(array) = snapshot.arrays.pop() {
            self.let_go_of_array(snapshot, array.id);
            (weight_of_copy(array.spec.text_bytes()), true)
        } else if let Some(group) = snapshot.groups.pop_back() {
            (weight_of_copy(group.text_bytes()), true)
        } else if let Some(&(id, _)) = unlisted.get_min() {
            unlisted.remove(&id);
            if self.arrays.get(id).is_some_and(|it| it.snapshots.contains_key(&snapshot.version)) {
                self.let_go_of_array(snapshot, id);
            }
            (0, true)
        } else {
            (weight_of_snapshot(snapshot), false)
        };
        self.recharge_snapshot(snapshot.owner, bytes, 0);
        has_more
    }

    /// Its arrays no longer keep a snapshot's version.
    pub(crate) fn let_go_of(&mut self, snapshot: &Snapshot) {
        snapshot.arrays.iter().for_each(|info| self.let_go_of_array(snapshot, info.id));
    }

    fn let_go_of_array(&mut self, snapshot: &Snapshot, id: ArrayId) {
        self.arrays.set_snapshot(id, snapshot.version, None);
        self.arrays.let_go(id, snapshot.version, snapshot.owner, self.version);
    }
}
