//! Which tasks are out, and which have failed lately: one node at a time works on each thing.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::{ArrayId, ExtentId, Incarnation, NodeId, Version};

use crate::Directory;

/// After this long a task is taken to be lost. Should it finish after all, no harm is done.
const TIMEOUT: Duration = Duration::from_secs(15);
const FIRST_BACK_OFF: Duration = Duration::from_millis(250);
const MAX_BACK_OFF: Duration = Duration::from_secs(30);
const MAX_OUT_PER_NODE: usize = 64;
const MAX_FAILURES_KEPT: usize = 16_384;

/// What a task is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    /// Other holders for an extent and the rest of its step: repair, drain or rebalancing.
    Move(ExtentId),
    /// Rewriting what is left of an extent that is mostly dead or partly lost.
    Evacuate(ExtentId),
    /// Rewriting the fragments of a window.
    Defragment(ArrayId, u64),
}

#[derive(Debug)]
struct Assignment {
    target: Target,
    incarnation: Incarnation,
    given_at: Version,
    deadline: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Assignments {
    last_number: u64,
    out: BTreeMap<(NodeId, u64), Assignment>,
    workers: BTreeMap<Target, NodeId>,
    /// The last wait, and when it ends.
    failures: BTreeMap<Target, (Duration, Duration)>,
}

impl Assignments {
    /// Numbers start from the version, so that an earlier leader's are not mistaken for these.
    pub fn new(directory: &Directory) -> Self {
        Self { last_number: directory.version().0 << 20, ..Self::default() }
    }

    pub fn is_open(&self, now: Duration, target: Target) -> bool {
        !self.workers.contains_key(&target)
            && self.failures.get(&target).is_none_or(|&(_, until)| now >= until)
    }

    /// Whether a target has failed so often that its wait has stopped growing.
    pub fn keeps_failing(&self, target: Target) -> bool {
        self.failures.get(&target).is_some_and(|&(wait, _)| wait == MAX_BACK_OFF)
    }

    pub fn is_out(&self, target: Target) -> bool {
        self.workers.contains_key(&target)
    }

    pub fn is_assigned(&self, task: (NodeId, u64)) -> bool {
        self.out.contains_key(&task)
    }

    pub fn out_on(&self, node: NodeId) -> usize {
        self.out.range((node, 0)..=(node, u64::MAX)).count()
    }

    pub fn room_on(&self, node: NodeId) -> usize {
        MAX_OUT_PER_NODE.saturating_sub(self.out_on(node))
    }

    pub fn assign(
        &mut self,
        now: Duration,
        directory: &Directory,
        target: Target,
        node: NodeId,
    ) -> u64 {
        let (incarnation, given_at) = (directory.nodes.last_incarnation(node), directory.version());
        self.last_number = self.last_number.wrapping_add(1);
        self.workers.insert(target, node);
        self.out.insert(
            (node, self.last_number),
            Assignment { target, incarnation, given_at, deadline: now + TIMEOUT },
        );
        self.last_number
    }

    /// Ends a task. `has_failed` is told its target, and the version at which it was given out.
    pub fn finish(
        &mut self,
        now: Duration,
        task: (NodeId, u64),
        has_failed: impl FnOnce(Target, Version) -> bool,
    ) {
        let Some(Assignment { target, given_at, .. }) = self.out.remove(&task) else { return };
        self.workers.remove(&target);
        if has_failed(target, given_at) {
            self.back_off(now, target);
        } else {
            self.failures.remove(&target);
        }
    }

    /// Makes the next attempt at a target wait, longer each time.
    pub fn back_off(&mut self, now: Duration, target: Target) {
        let last = self.failures.remove(&target);
        let wait = last.map_or(FIRST_BACK_OFF, |(wait, _)| (wait * 2).min(MAX_BACK_OFF));
        if self.failures.len() == MAX_FAILURES_KEPT {
            self.failures.pop_first();
        }
        self.failures.insert(target, (wait, now + wait));
    }

    /// Takes back the tasks that are overdue, or whose node has gone.
    pub fn reclaim(&mut self, now: Duration, directory: &Directory) {
        let lost = self.out.iter().filter(|&(&(node, _), assignment)| {
            now >= assignment.deadline || !directory.nodes.is_alive(node, assignment.incarnation)
        });
        for task in lost.map(|(&task, _)| task).collect::<Vec<_>>() {
            self.finish(now, task, |_, _| true);
        }
        self.failures.retain(|_, &mut (_, until)| now < until + MAX_BACK_OFF);
    }

    /// What failed may work now that the membership is different.
    pub fn forgive(&mut self) {
        self.failures.clear();
    }
}
