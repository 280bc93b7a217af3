//! Which module makes each change to the catalog, and freeing what has been deleted.

use saltpan_proto::{ArrayId, CatalogChange, Error, Reason, Result, TxnId, User};

use crate::Directory;
use crate::arrays::Metadata;
use crate::budget::{FREE_STEPS, StepBudget};
use crate::outcomes::Attempt;

/// One log entry frees deleted arrays for about this long, besides those that it names.
const FREEING_STEPS: u64 = 512 << 10;
/// The leader has at most this many subtrees freed in one.
const MAX_FREED_TOPS: usize = 2048;

impl Directory {
    pub(crate) fn change_catalog(
        &mut self,
        (txn, user): (TxnId, &User),
        change: CatalogChange,
        fresh_id: ArrayId,
        budget: &StepBudget,
    ) -> Result<Attempt> {
        match change {
            CatalogChange::Revise { revision, lengths } => {
                return self.revise(user, &revision, &lengths, fresh_id, budget);
            }
            CatalogChange::Create { .. }
            | CatalogChange::Delete { .. }
            | CatalogChange::Rename { .. }
            | CatalogChange::SetAttrs { .. }
            | CatalogChange::SetAccess { .. } => {
                return self.change_catalog((txn, user), change.spelled_out(), fresh_id, budget);
            }
            CatalogChange::Truncate { lengths } => self.truncate(user, &lengths, budget)?,
            CatalogChange::Reflink { source, version, name, bytes } => {
                let attempt = self.reflink(user, (source, version), &name, &bytes, budget);
                return attempt.map_err(|error| match budget.is_spent() {
                    true => Reason::TooLarge.error("this is too much to share in one change"),
                    false => error,
                });
            }
            CatalogChange::CreateSnapshot { name, prefix } => {
                return self.snapshot((txn, user), (name, prefix), false, budget);
            }
            CatalogChange::DeleteSnapshot { name, unchanged_since } => {
                self.delete_snapshot(user, &name, unchanged_since)?;
            }
            CatalogChange::Schedule { prefix, change } => {
                return self.change_schedule((txn, user), prefix, change, budget);
            }
            CatalogChange::Purge { name, unchanged_since } => {
                self.purge(user, &name, unchanged_since)?;
            }
            CatalogChange::SetQuota { .. } | CatalogChange::SetGroupQuota { .. }
                if !user.operator =>
            {
                return Err(Error::permission_denied("only an operator may set a quota"));
            }
            CatalogChange::SetQuota { uid, bytes } => {
                self.arrays.doubts.check_quota(uid)?;
                self.set_quota(uid, bytes);
            }
            CatalogChange::SetGroupQuota { gid, bytes } => {
                self.arrays.doubts.check_group_quota(gid)?;
                self.set_group_quota(gid, bytes);
            }
            CatalogChange::AcceptRecovery { is_for_everyone } => {
                self.accept_recovery(user, is_for_everyone)?
            }
            CatalogChange::Settle { doubt, outcome } => {
                self.settle_doubt(user, doubt, outcome, fresh_id)?
            }
        }
        Ok(Attempt::Published(Vec::new()))
    }

    pub(crate) fn set_quota(&mut self, uid: u32, bytes: Option<u64>) {
        let membership = &mut self.nodes.membership;
        membership.quotas.remove(&uid);
        membership.quotas.extend(bytes.map(|bytes| (uid, bytes)));
        membership.changed = self.version;
    }

    pub(crate) fn set_group_quota(&mut self, gid: u32, bytes: Option<u64>) {
        self.catalog.group_quotas.remove(&gid);
        self.catalog.group_quotas.extend(bytes.map(|bytes| (gid, bytes)));
    }

    /// Deletes an array or a whole group, with no checks. None of it may be being published.
    pub(crate) fn remove(&mut self, id: ArrayId) {
        self.arrays.tree.delete(id, self.version);
        self.free_deleted([id]);
    }

    pub(crate) fn has_anything_to_free(&self) -> bool {
        self.arrays.tree.deleted_tops().next().is_some()
            || self.has_discarded_snapshots()
            || self.series.has_unsettled()
    }

    pub(crate) fn go_on_freeing(&mut self) {
        let tops = Vec::from_iter(self.arrays.tree.deleted_tops().take(MAX_FREED_TOPS));
        self.free_some(tops, false);
        self.free_discarded();
    }

    /// Frees deleted subtrees for a bounded time, and at least one node of each. The leader has the rest
    /// freed later. Until then it only takes room: nothing can find or write it.
    pub(crate) fn free_deleted(&mut self, tops: impl IntoIterator<Item = ArrayId>) {
        self.free_some(tops, true);
    }

    /// Only in the entry that has deleted them, `is_prompt`, do the names still say what became of their groups.
    fn free_some(&mut self, tops: impl IntoIterator<Item = ArrayId>, is_prompt: bool) {
        let budget = StepBudget::of_steps(FREEING_STEPS);
        for top in tops {
            while let Some(id) = self.arrays.tree.next_to_free(top) {
                let steps = FREE_STEPS + self.arrays.tree.steps_to_reach(id);
                self.free(id, is_prompt);
                if !budget.try_spend(steps) {
                    break;
                }
            }
        }
    }

    fn free(&mut self, id: ArrayId, is_prompt: bool) {
        let (name, published_at) = (self.arrays.path(id), self.arrays.published_at(id));
        let version = self.version;
        let home = name.rsplit_once('/').filter(|_| is_prompt);
        let last_group = home.and_then(|(home, _)| self.arrays.tree.find(home));
        self.arrays.tree.free(id);
        self.arrays.update(id, |array| {
            array.map.clear(version);
            array.overlay.clear(version);
            array.close_epoch(version);
            (array.last_overwrite, array.last_group) = (version, last_group);
            (array.spec.name, array.published_at) = (name, published_at);
            // Its readers are not given that, and a snapshot has its own copy.
            array.metadata = Metadata::default();
        });
        self.overdrawn.remove(&id);
        self.locks.mark_stale(id);
    }
}
