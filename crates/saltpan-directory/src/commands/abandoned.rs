//! Deleting the stages of imports and other dataset writes whose process has died.
//!
//! A stage is a child of `.staging`. Its builder holds its lock, and locks die with their process. A
//! builder whose stage is deleted before it has locked it makes it again.

use saltpan_proto::ArrayId;

use crate::Directory;
use crate::tree::STAGING;

/// An import of many files can be resumed, so its arrays are kept for a day after its last write.
const RESUMABLE_PREFIX: &str = ".staging/import-";
const RESUMABLE_S: u64 = 24 * 3600;
/// One scan looks at about this many names, and each stage is judged by as many.
const MAX_SCANNED: usize = 4096;
const MAX_FOUND: usize = 16;

impl Directory {
    /// Some abandoned stages. Each call goes on from `cursor`, where the last one stopped.
    pub(crate) fn find_abandoned(&self, cursor: &mut String) -> Vec<ArrayId> {
        let (mut found, mut scanned) = (Vec::new(), 0);
        for (key, stage) in self.arrays.tree.children(STAGING, cursor) {
            found.extend(self.is_abandoned(stage, &mut scanned).then_some(stage));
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
            let mut targets = self.batches.targets_being_published();
            targets.any(|target| tree.lineage(target).any(|(id, _)| id == stage))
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
        let is_old = |id| {
            let modified_s = self.arrays.get(id).map_or(0, |it| it.modified_s);
            self.arrays.unix_s.saturating_sub(modified_s) >= RESUMABLE_S
        };
        let mut contents =
            self.arrays.tree.under(stage).take(MAX_SCANNED).inspect(|_| *scanned += 1);
        !self.arrays.get(stage).is_some_and(|record| self.is_locked_from(record, 0))
            && (!self.arrays.name(stage).starts_with(RESUMABLE_PREFIX)
                || contents.all(|visit| is_old(visit.id)))
    }
}
