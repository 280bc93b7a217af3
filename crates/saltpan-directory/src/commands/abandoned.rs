//! Deleting the stages of imports and other dataset writes whose process has died.
//!
//! A stage is a child of `.staging`. Its builder holds its lock, and locks die with their process. A
//! builder whose stage is deleted before it has locked it makes it again.

use saltpan_proto::release::Gate;
use saltpan_proto::{ArrayId, Version};

use crate::Directory;
use crate::ages::DAY_S;
use crate::arrays::Array;
use crate::budget::StepBudget;
use crate::tree::STAGING;

/// An import of many files can be resumed, so its arrays are kept for a day after its last write.
const RESUMABLE_PREFIX: &str = ".staging/import-";
/// The stage of a delayed write goes on with `ARRAY-VERSION-`. It can be published only if that array
/// has not been overwritten since that version.
const DELAYED_PREFIX: &str = ".staging/import-for-";
/// A table of the receipts of keys goes on with `UID-ID`. It is reserved for that user, and is kept as
/// long as the array or group with that id (python/saltpan/_keys.py).
const KEYS_PREFIX: &str = ".staging/keys-";
/// One scan looks at about this many names, and each stage is judged by as many.
const MAX_SCANNED: usize = 4096;
const MAX_FOUND: usize = 16;

impl Directory {
    /// Some abandoned stages. Each call goes on from `cursor`, where the last one stopped.
    pub(crate) fn find_abandoned(&self, cursor: &mut String) -> Vec<ArrayId> {
        let (mut found, mut scanned) = (Vec::new(), 0);
        for (key, stage) in self.arrays.tree.children(STAGING, cursor) {
            if self.is_abandoned(stage, &mut scanned) && !self.has_kept_subject(stage, &mut scanned)
            {
                found.push(stage);
            }
            if scanned >= MAX_SCANNED || found.len() == MAX_FOUND {
                key.clone_into(cursor);
                return found;
            }
        }
        cursor.clear();
        found
    }

    /// All of it goes at once, so its builder cannot publish a part of it.
    pub(crate) fn delete_abandoned(&mut self, stage: ArrayId) {
        let tree = &self.arrays.tree;
        let is_being_published = || {
            let mut arrays = self.batches.arrays_being_published();
            arrays.any(|array| tree.stage_of(array) == Some(stage))
        };
        if tree.node(stage).is_some_and(|node| node.parent == Some(STAGING))
            && self.is_abandoned(stage, &mut 0)
            && !is_being_published()
        {
            self.remove(stage);
        }
    }

    /// Adds the names that it looks at to `scanned`.
    fn is_abandoned(&self, stage: ArrayId, scanned: &mut usize) -> bool {
        *scanned += 1;
        let is_old = |id| self.arrays.get(id).is_none_or(|it| self.is_a_day_old(it));
        let mut contents =
            self.arrays.tree.under(stage).take(MAX_SCANNED).inspect(|_| *scanned += 1);
        let name = self.arrays.name(stage);
        if let Some((_, subject)) = user_and_subject_of_keys(&name) {
            return self.arrays.existing(subject).is_err();
        }
        let search = StepBudget::of_steps(4096);
        !self.arrays.get(stage).is_some_and(|record| self.is_locked_from(record, 0, &search))
            && (!name.starts_with(RESUMABLE_PREFIX)
                || condition_in(&name).is_some_and(|(id, since)| self.is_overwritten(id, since))
                || contents.all(|visit| is_old(visit.id)))
    }

    /// A step of the leader's date must not expire a receipt, since its write would then be made again.
    fn is_a_day_old(&self, array: &Array) -> bool {
        if self.membership().format.allows(Gate::Receipts) {
            array.last_write.max(array.last_catalog_change) <= self.ages.day_old()
        } else {
            self.arrays.unix_s.saturating_sub(array.modified_s) >= DAY_S
        }
    }

    /// Whether it is a table of receipts whose array or group a snapshot or a reader still has. A restore or
    /// a copy of that needs it. Adds the groups that it looks at to `scanned`.
    fn has_kept_subject(&self, stage: ArrayId, scanned: &mut usize) -> bool {
        user_and_subject_of_keys(&self.arrays.name(stage)).is_some_and(|(_, subject)| {
            let snapshots = self.catalog.snapshots.values();
            let groups =
                snapshots.flat_map(|it| it.groups.iter().map(|it| &**it).chain(&it.ancestors));
            self.arrays.get(subject).is_some()
                || groups.inspect(|_| *scanned += 1).any(|it| it.id == subject)
        })
    }

    fn is_overwritten(&self, id: ArrayId, since: Version) -> bool {
        !self.arrays.existing(id).is_ok_and(|array| array.last_overwrite <= since)
    }
}

/// Those in the name of a table of receipts.
pub(crate) fn user_and_subject_of_keys(name: &str) -> Option<(u32, ArrayId)> {
    let (uid, id) = name.strip_prefix(KEYS_PREFIX)?.split_once('-')?;
    Some((uid.parse().ok()?, ArrayId(id.parse().ok()?)))
}

/// The array and the version in the name of a delayed write's stage.
fn condition_in(name: &str) -> Option<(ArrayId, Version)> {
    let mut numbers = name.strip_prefix(DELAYED_PREFIX)?.split('-').map(|it| it.parse().ok());
    Some((ArrayId(numbers.next()??), Version(numbers.next()??)))
}
