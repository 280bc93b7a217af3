//! Turns a node's local copies into parity once its flash fills up.
//!
//! A local copy only makes reads faster, and takes 2.17 bytes of flash for each stored byte where a
//! stripe takes 1.33. The node does the work itself, from its own copy, so nothing is sent.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use saltpan_proto::directory::Chore;
use saltpan_proto::share::LOCAL_COPIES_FLASH_PERCENT;
use saltpan_proto::{Arrangement, Extent, ExtentId, NodeId};

use super::jobs::{Job, Jobs};
use crate::Directory;

/// Between the two levels nothing changes, so no copy is dropped as soon as it is made.
const DROP_ABOVE_PERCENT: u64 = LOCAL_COPIES_FLASH_PERCENT + 10;
const MAX_LOOKED_AT: usize = 256;

#[derive(Debug, Default)]
pub(super) struct LocalCopies {
    cursors: BTreeMap<NodeId, ExtentId>,
}

impl LocalCopies {
    /// A copy for `node` to give up, if it is that full.
    pub fn next(
        &mut self,
        now: Duration,
        directory: &Directory,
        jobs: &Jobs,
        node: NodeId,
    ) -> Option<(Job, Chore)> {
        let from = self.cursors.remove(&node).map_or(Bound::Unbounded, Bound::Excluded);
        let capacity_bytes = directory.membership().members.get(&node)?.capacity_bytes;
        if directory.extents.held_bytes(node) <= capacity_bytes / 100 * DROP_ABOVE_PERCENT {
            return None;
        }
        for record in directory.extents.held_by(node, from).take(MAX_LOOKED_AT) {
            let (extent, job) = (&record.extent, Job::Move(record.extent.id));
            self.cursors.insert(node, extent.shard_owner());
            if has_copy_on(extent, node) && jobs.is_open(now, job) {
                let (extent, node) = (extent.clone(), Some(node));
                return Some((
                    job,
                    Chore::Reprotect { extent, scratch: false, vacate: node, prefer: node },
                ));
            }
        }
        None
    }
}

fn has_copy_on(extent: &Extent, node: NodeId) -> bool {
    let home = extent.home().and_then(|home| extent.holders[home]);
    extent.arrangement == Arrangement::LocalCopy && home.is_some_and(|home| home.node == node)
}
