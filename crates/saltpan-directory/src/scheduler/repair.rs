//! Which extents to repair next: the least protected first, once a quick restart is ruled out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use saltpan_proto::directory::Task;
use saltpan_proto::{ExtentId, HolderSet, NodeId, Version};

use super::assignments::{Assignments, Target};
use crate::Directory;

/// How long a holder may be away before its shards are made anew,
const GRACE: Duration = Duration::from_secs(10);
/// or if one more loss would lose the extent.
const SHORT_GRACE: Duration = Duration::from_secs(3);
const MAX_QUEUED: usize = 2048;
const MAX_LOOKED_AT_PER_POLL: usize = 2048;

#[derive(Debug, Default)]
pub(super) struct Repair {
    /// Since when each node has not served.
    away: BTreeMap<NodeId, Duration>,
    up_nodes: usize,
    /// The membership, and how many graces have run out. While it is the same, so is the order.
    situation: (Version, usize),
    cursor: Option<(i16, ExtentId)>,
    queue: VecDeque<ExtentId>,
}

impl Repair {
    pub fn poll(&mut self, now: Duration, directory: &Directory, assignments: &Assignments) {
        self.follow(now, directory);
        // A new pass waits for the last one's queue, so that nothing is queued twice.
        if self.cursor.is_none() && !self.queue.is_empty() {
            return;
        }
        let from = self.cursor.take().unwrap_or_default();
        for (looked_at, &key) in directory.series.health().needing_repair.range(from..).enumerate()
        {
            if looked_at == MAX_LOOKED_AT_PER_POLL || self.queue.len() == MAX_QUEUED {
                self.cursor = Some(key);
                break;
            }
            if assignments.is_open(now, Target::Move(key.1))
                && self.due(now, directory, key.1).is_some()
            {
                self.queue.push_back(key.1);
            }
        }
    }

    fn follow(&mut self, now: Duration, directory: &Directory) {
        let membership = directory.membership();
        if membership.changed != self.situation.0 {
            let away = membership.members.iter().filter(|(_, member)| !member.state.serves());
            let since = |node| self.away.get(node).copied().unwrap_or(now);
            self.away = away.map(|(node, _)| (*node, since(node))).collect();
            self.up_nodes = directory.nodes.up().count();
        }
        let ends = self.away.values().flat_map(|&since| [since + SHORT_GRACE, since + GRACE]);
        let situation = (membership.changed, ends.filter(|&end| now >= end).count());
        if std::mem::replace(&mut self.situation, situation) != situation {
            self.cursor = None;
            self.queue.clear();
        }
    }

    /// How many more losses a set could take if the holders away for under `grace` came back.
    fn spares_hoped_for(&self, now: Duration, set: &HolderSet, grace: Duration) -> i16 {
        set.spares(|node| self.away.get(&node).is_none_or(|&since| now < since + grace))
    }

    /// Whether a set has been beyond repair for longer than a restart takes.
    pub fn is_given_up(&self, now: Duration, set: &HolderSet) -> bool {
        self.spares_hoped_for(now, set, GRACE) < 0
    }

    /// If an extent needs other holders now, and there are nodes enough for that to help: the holder
    /// that it must leave, if any.
    pub fn due(
        &self,
        now: Duration,
        directory: &Directory,
        id: ExtentId,
    ) -> Option<Option<NodeId>> {
        let ((record, extent), liveness) =
            (directory.series.extent(id)?, directory.series.liveness());
        let set = record.series.get(id.number())?.set;
        let (left, wanted) = (liveness.spares_left(set), liveness.wanted_spares(record.scratch));
        let grace = if left == 0 { SHORT_GRACE } else { GRACE };
        let is_short = self.spares_hoped_for(now, set, grace) < wanted
            && self.up_nodes as i64 - 1 > i64::from(left);
        let shares_domain = record.sharing_domain.contains(&id.number());
        let sharing = shares_domain.then(|| directory.nodes.holder_sharing_domain(&extent));
        let vacate = liveness.leaving_holder(set).or(sharing.flatten());
        (left >= 0 && (is_short || shares_domain || vacate.is_some())).then_some(vacate)
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    /// How many to give one node at once, so that the others get their share.
    pub fn share(&self) -> usize {
        self.queue.len().div_ceil(self.up_nodes.max(1)).max(2)
    }

    pub fn next(
        &mut self,
        now: Duration,
        directory: &Directory,
        assignments: &Assignments,
    ) -> Option<(Target, Task)> {
        while let Some(id) = self.queue.pop_front() {
            if assignments.is_open(now, Target::Move(id))
                && let Some(vacate) = self.due(now, directory, id)
                && let Some(record) = directory.series.get(id.series())
            {
                let (extents, scratch) = (record.step_from(id.number()).collect(), record.scratch);
                return Some((
                    Target::Move(id),
                    Task::Reprotect { extents, scratch, vacate, prefer: None },
                ));
            }
        }
        None
    }
}
