//! Restoring a snapshot within a quota.
//!
//! A restore makes hidden arrays share a snapshot's bytes, and then gives them their names. Until then
//! each is charged beside the array that it is to replace. So one may be *overdrawn*: it takes its owner
//! past their quota, which is checked when it gets its name instead. Meanwhile it cannot be written, so it
//! holds no bytes that a snapshot did not. And since the restore may yet be refused, nothing that is kept
//! for a silent node is given up for it.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::{
    ArrayId, CatalogChange, Edit, Error, ErrorKind, Reason, Result, Revision, STAGING_PREFIX, User,
    Version,
};

use crate::Directory;
use crate::arrays::Array;
use crate::budget::{StepBudget, VISIT_STEPS};
use crate::commands::draft::Plan;

/// What a rename does to an owner of overdrawn arrays.
#[derive(Default)]
struct Exchange {
    /// What they are charged for those arrays now.
    charged_bytes: u64,
    /// What they will be, once the sources that it replaces are gone.
    restored_bytes: u64,
    /// What those arrays share with sources that stay, and may come to be charged for.
    shared_bytes: u64,
    replaced_bytes: u64,
    /// What their snapshots pay for, of the bytes that the restored arrays share with them.
    paid_twice_bytes: u64,
}

impl Directory {
    /// Whether `target` is overdrawn once it shares so many bytes of `source`.
    pub(crate) fn is_overdraft(
        &self,
        (source, version): (&Array, Version),
        target: &Array,
        added_bytes: u64,
    ) -> bool {
        let owner = target.access.owner;
        let overdrawn = self.overdrawn.keys().filter_map(|&id| self.arrays.get(id));
        let own = overdrawn.filter(|it| it.access.owner == owner).map(Array::charged_bytes);
        self.arrays.tree.is_hidden(target.id)
            && source.snapshots.contains_key(&version)
            && self.shares().has_quota(owner)
            && self.shares().needs_overdraft(owner, own.sum(), added_bytes)
    }

    /// Checks the owner's other limits. A refusal names the quota too, which may be the next to refuse.
    pub(crate) fn check_room_to_overdraw(
        &self,
        user: &User,
        owner: u32,
        memory_bytes: u64,
    ) -> Result<()> {
        let shares = self.shares();
        let checked = shares.check_share_of_flash(user, owner);
        match checked.and_then(|()| shares.check_catalog_room(user, owner, 0, memory_bytes)) {
            Err(Error { kind: ErrorKind::NoSpace, reason: None, message: why, .. }) => {
                Err(Error::no_space(format!(
                    "{why}. Unless this restore replaces enough, it is also over their quota"
                )))
            }
            checked => checked,
        }
    }

    /// Whether a change prepares a hidden array of an owner whose restore is over their quota.
    pub(crate) fn follows_overdraft(&self, change: &CatalogChange) -> bool {
        let name = match change {
            CatalogChange::Reflink { name, .. } | CatalogChange::SetAttrs { name, .. } => name,
            CatalogChange::Revise { revision, .. } => match &revision.edits[..] {
                [Edit::SetAttrs { name, .. }] => name,
                _ => return false,
            },
            _ => return false,
        };
        let owner = self.names().named(name).ok().map(|it| it.access.owner);
        let mut overdrawn = self.overdrawn.keys().filter_map(|&id| self.arrays.get(id));
        name.starts_with(STAGING_PREFIX)
            && owner.is_some_and(|owner| {
                self.shares().check_quota(owner, 0, 0).is_err()
                    && overdrawn.any(|it| it.access.owner == owner)
            })
    }

    /// An overdrawn array may be written only while its owner's quota covers it after all.
    pub(crate) fn check_not_overdrawn(&self, array: &Array) -> Result<()> {
        match self.overdrawn.contains_key(&array.id) {
            true => self.shares().check_quota(array.access.owner, 0, 0),
            false => Ok(()),
        }
    }

    /// Checks the quotas of those whose overdrawn arrays are to leave their hidden names. Like a
    /// commit, a restore that replaces as much as it adds always passes. So does one that adds only
    /// what their snapshots pay for, if their arrays alone then fit.
    /// Returns those arrays.
    pub(crate) fn check_quota_to_restore(
        &self,
        revision: &Revision,
        plan: &Plan,
        budget: &StepBudget,
    ) -> Result<Vec<ArrayId>> {
        let (mut exchanges, mut sources) = (BTreeMap::<u32, Exchange>::new(), BTreeSet::new());
        let (mut restored, moves) =
            (Vec::new(), revision.edits.iter().any(|it| matches!(it, Edit::Rename { .. })));
        for (&id, &source) in self.overdrawn.iter().take_while(|_| moves) {
            let Some(array) = self.arrays.get(id).filter(|_| plan.tree.is_visible(id)) else {
                continue;
            };
            let (owner, bytes) = (array.access.owner, array.charged_bytes());
            let exchange = exchanges.entry(owner).or_default();
            exchange.charged_bytes += bytes;
            exchange.restored_bytes += bytes;
            match self.arrays.existing(source).ok().filter(|_| plan.tree.is_deleted(source)) {
                // If that is a clone too, its origin goes on paying.
                Some(replaced) => {
                    exchange.restored_bytes +=
                        array.shared_bytes().saturating_sub(replaced.shared_bytes());
                }
                None => exchange.shared_bytes += array.shared_bytes(),
            }
            if sources.insert(source) {
                exchange.paid_twice_bytes += self.arrays.snapshots_bytes(source, owner).min(bytes);
            }
            restored.push(id);
        }
        let deleted = plan.deleted.iter().take_while(|_| !restored.is_empty());
        for visit in deleted.flat_map(|&id| plan.tree.under(id)) {
            budget.spend(VISIT_STEPS)?;
            let replaced =
                self.arrays.get(visit.id).filter(|it| !self.overdrawn.contains_key(&it.id));
            if let Some(array) = replaced {
                let exchange = exchanges.entry(array.access.owner);
                exchange.and_modify(|it| it.replaced_bytes += array.charged_bytes());
            }
        }
        let is_growing = |it: &Exchange| it.restored_bytes + it.shared_bytes > it.replaced_bytes;
        let checked =
            exchanges.iter().filter(|it| is_growing(it.1)).try_for_each(|(&owner, it)| {
                let net_bytes = it.restored_bytes.saturating_sub(it.replaced_bytes);
                let added_bytes = net_bytes.saturating_sub(it.paid_twice_bytes);
                let freed_bytes =
                    (it.charged_bytes + it.replaced_bytes).saturating_sub(it.restored_bytes);
                if added_bytes == 0
                    && it.shared_bytes == 0
                    && self.shares().arrays_fit_quota(owner, freed_bytes)
                {
                    return Ok(());
                }
                self.shares().check_quota(owner, it.charged_bytes, added_bytes)
            });
        checked.map(|()| restored).map_err(|why| Reason::Quota.error(why.to_string()))
    }
}
