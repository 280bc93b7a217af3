//! How many tasks may read from each node at once.
//!
//! Any node may run a repair, but all of a lost node's repairs read from the same few. So the budget is the
//! source's. While programs are at work, repair gets its [share](super::repair_share), and all other moves as
//! little as can be. An extent that has no loss to spare does not yield, nor one whose publication waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_proto::NodeId;
use saltpan_proto::directory::Task;

use super::assignments::{Assignments, Target};
use super::repair::is_awaited;
use super::repair_share::{FULL_WINDOW, RepairShare};
use crate::Directory;

/// See journal/repair-pacing.md.
const WHILE_YIELDING: usize = 1;
const BUSY_FOR: Duration = Duration::from_secs(1);
/// Moving an extent of up to this size is all waiting, and takes nothing from a program.
const FREE_BYTES: u64 = 256 << 10;

/// Why extents are moved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Drains and spreading too.
    Repair,
    /// Rebalancing, homing and widening, which can wait.
    Balance,
}

#[derive(Debug, Default)]
pub(super) struct Pacing {
    busy_until: Duration,
    share: RepairShare,
    /// The holders of the extents of each repair that is out,
    repairs: BTreeMap<Target, Vec<NodeId>>,
    /// and of all that have been since the share was last adjusted.
    holders: BTreeSet<NodeId>,
    /// The sources of each task that is out, and how many of those tasks each node has.
    sources: BTreeMap<Target, Vec<NodeId>>,
    loads: BTreeMap<NodeId, usize>,
    /// The tasks that are out for extents that do not yield.
    urgent: BTreeSet<Target>,
}

impl Pacing {
    /// Takes what one node's programs and tasks have moved since its last report.
    pub fn note_activity(&mut self, now: Duration, program_bytes: u64, repaired_bytes: u64) {
        if program_bytes > 0 {
            self.busy_until = now + BUSY_FOR;
        }
        self.share.handle_report(program_bytes, repaired_bytes);
    }

    pub fn poll(&mut self, now: Duration, directory: &Directory) {
        if self.share.poll(now, directory.series.liveness().serving.len(), &mut self.holders) {
            self.holders.extend(self.repairs.values().flatten());
        }
    }

    pub fn is_full_speed(&self, now: Duration) -> bool {
        now >= self.busy_until
            || !self.urgent.is_empty()
            || (!self.holders.is_empty() && self.share.window() == FULL_WINDOW)
    }

    /// Frees the budget of the tasks that have ended.
    pub fn follow(&mut self, assignments: &Assignments) {
        self.urgent.retain(|&target| assignments.is_out(target));
        self.repairs.retain(|&target, _| assignments.is_out(target));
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
        purpose: Purpose,
    ) -> bool {
        let (Task::Reprotect { extents, .. } | Task::Recut { extents, .. }) = task else {
            return true;
        };
        let Some(extent) = extents.first().filter(|_| task.extent_bytes() > FREE_BYTES) else {
            return true;
        };
        let liveness = directory.series.liveness();
        let left = liveness.spares_of(extent);
        let may_yield = (left > 0 || extent.layout.spare == 0) && !is_awaited(directory, extent.id);
        let most = match purpose {
            _ if !may_yield || now >= self.busy_until => FULL_WINDOW,
            Purpose::Repair => self.share.window(),
            Purpose::Balance => WHILE_YIELDING,
        };
        let serving = || extent.shards().map(|(id, _)| id).filter(|&id| liveness.serves(id));
        let is_wide_enough = || directory.nodes.up().nth(extent.layout.width() - 1).is_some();
        let sources = match *task {
            Task::Reprotect { vacate: Some(source), ref excused, .. }
                if left + excused.len() as i16 >= extent.layout.spare.into()
                    && is_wide_enough() =>
            {
                vec![source]
            }
            _ => serving().collect(),
        };
        let is_spent = |source| self.loads.get(source).is_some_and(|&load| load >= most);
        if sources.iter().any(is_spent) || self.sources.contains_key(target) {
            return false;
        }
        sources.iter().for_each(|&source| *self.loads.entry(source).or_default() += 1);
        self.urgent.extend((!may_yield).then_some(*target));
        self.sources.insert(*target, sources);
        if purpose == Purpose::Repair {
            self.holders.extend(serving());
            self.repairs.insert(*target, serving().collect());
        }
        true
    }
}
