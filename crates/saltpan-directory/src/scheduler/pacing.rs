//! How many tasks may read from each node at once.
//!
//! Any node may run a repair, but all of a lost node's repairs read from the same few. So the budget is the
//! source's. It is small while programs are at work, unless an extent has no loss to spare.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_proto::NodeId;
use saltpan_proto::directory::Task;

use super::assignments::{Assignments, Target};
use crate::Directory;

/// Enough to keep a source's disk and wire busy, and few enough for each task to end in time.
const AT_FULL_SPEED: usize = 32;
/// See journal/repair-pacing.md.
const WHILE_YIELDING: usize = 1;
const BUSY_FOR: Duration = Duration::from_secs(1);
/// Moving an extent of up to this size is all waiting, and takes nothing from a program.
const FREE_BYTES: u64 = 256 << 10;

#[derive(Debug, Default)]
pub(super) struct Pacing {
    busy_until: Duration,
    /// The sources of each task that is out, and how many of those tasks each node has.
    sources: BTreeMap<Target, Vec<NodeId>>,
    loads: BTreeMap<NodeId, usize>,
    /// The tasks that are out for extents with no loss to spare.
    urgent: BTreeSet<Target>,
}

impl Pacing {
    pub fn note_activity(&mut self, now: Duration) {
        self.busy_until = now + BUSY_FOR;
    }

    pub fn is_full_speed(&self, now: Duration) -> bool {
        now >= self.busy_until || !self.urgent.is_empty()
    }

    /// Frees the budget of the tasks that have ended.
    pub fn follow(&mut self, assignments: &Assignments) {
        self.urgent.retain(|&target| assignments.is_out(target));
        let ended = self.sources.extract_if(.., |&target, _| !assignments.is_out(target));
        for source in ended.flat_map(|(_, sources)| sources) {
            self.loads.entry(source).and_modify(|load| *load -= 1);
        }
    }

    /// Charges a task to its sources, if each has the budget.
    pub fn admit(
        &mut self,
        now: Duration,
        directory: &Directory,
        (target, task): &(Target, Task),
    ) -> bool {
        let (Task::Reprotect { extents, .. } | Task::Recut { extents, .. }) = task else {
            return true;
        };
        let Some(extent) = extents.first().filter(|_| task.extent_bytes() > FREE_BYTES) else {
            return true;
        };
        let liveness = directory.series.liveness();
        let left = liveness.spares_of(extent);
        let may_yield = left > 0 || extent.layout.spare == 0;
        let most = if may_yield && now < self.busy_until { WHILE_YIELDING } else { AT_FULL_SPEED };
        let is_wide_enough = || directory.nodes.up().nth(extent.layout.width() - 1).is_some();
        let sources = match *task {
            Task::Reprotect { vacate: Some(source), ref excused, .. }
                if left + excused.len() as i16 >= extent.layout.spare.into()
                    && is_wide_enough() =>
            {
                vec![source]
            }
            _ => extent.shards().map(|(id, _)| id).filter(|&id| liveness.serves(id)).collect(),
        };
        let is_spent = |source| self.loads.get(source).is_some_and(|&load| load >= most);
        if sources.iter().any(is_spent) || self.sources.contains_key(target) {
            return false;
        }
        sources.iter().for_each(|&source| *self.loads.entry(source).or_default() += 1);
        self.urgent.extend((!may_yield).then_some(*target));
        self.sources.insert(*target, sources);
        true
    }
}
