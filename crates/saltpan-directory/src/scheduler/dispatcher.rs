//! Hands out background work: repair first, then compaction, widening and rebalancing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use saltpan_proto::directory::{Slowness, Task};
use saltpan_proto::{HolderSet, NodeId, Version};

use super::absences::Absences;
use super::assignments::{Assignments, Target};
use super::compaction::{self, Compaction};
use super::homing::Homing;
use super::leases::Leases;
use super::pacing::{Pacing, Purpose};
use super::rebalancing::Rebalancing;
use super::recutting::Recutting;
use super::repacking::Repacking;
use super::repair::Repair;
use crate::Directory;
use crate::arrays::{Array, WINDOW_BYTES};
use crate::budget::{ANSWERING, StepBudget};
use crate::index::spans::length;

/// Data is compacted once it has been left alone for this long, or sooner if flash is nearly full,
const QUIET: Duration = Duration::from_secs(2);
/// and moved for the sake of balance after this long.
const SETTLED: Duration = Duration::from_secs(10);
/// A job with a rank on every core has this many tiles, and may soon write them again. Merged into runs
/// they would cost it a change of shape at every step, so they are left alone for longer.
const MANY_TILES: usize = 1024;
const LEAST_RANK_TILE_BYTES: u64 = 8 << 10;
const QUIET_OF_MANY_TILES: Duration = Duration::from_secs(120);
/// A pool is idle once nothing has been locked, stored or freed for this long. By then, a task that keeps
/// failing has had two more attempts.
const IDLE_AFTER: Duration = Duration::from_secs(90);
const SURVEY_EVERY: Duration = Duration::from_millis(250);
/// Compaction and rebalancing go only to a node with fewer tasks than this.
const MAX_UNURGENT_PER_NODE: usize = 2;
/// Finding a larger node for a task takes a pass over all, so one heartbeat does it for no more than these.
const MAX_PASSED_ON: usize = 8;
/// Half of the least memory that a node may have.
const ALWAYS_FITS_BYTES: u64 = 32 << 20;
/// After this many steps of planning, compaction pauses for about ten times as long as they took.
const LONG_PLAN_STEPS: u64 = 32 << 10;
const PAUSE_PER_STEP: Duration = Duration::from_nanos(500);

#[derive(Debug)]
pub(super) struct Dispatcher {
    assignments: Assignments,
    pacing: Pacing,
    repair: Repair,
    compaction: Compaction,
    repacking: Repacking,
    homing: Homing,
    rebalancing: Rebalancing,
    recutting: Recutting,
    /// Tasks that were too large for the node that asked. Each waits for its own node's heartbeat.
    passed_on: BTreeMap<(NodeId, u64), Task>,
    /// The nodes that the leader has named.
    slow: BTreeMap<NodeId, Slowness>,
    membership: Version,
    /// The newest version at each recent survey: how versions are given an age.
    history: VecDeque<(Duration, Version)>,
    /// The shard bytes on all nodes at the last survey, and when the pool was last seen in use.
    held_bytes: u64,
    last_used: Duration,
}

impl Dispatcher {
    pub fn new(directory: &Directory) -> Self {
        Self {
            assignments: Assignments::new(directory),
            pacing: Pacing::default(),
            repair: Repair::default(),
            compaction: Compaction::default(),
            repacking: Repacking::default(),
            homing: Homing::default(),
            rebalancing: Rebalancing::default(),
            recutting: Recutting::default(),
            passed_on: BTreeMap::new(),
            slow: BTreeMap::new(),
            membership: directory.membership().changed,
            history: VecDeque::new(),
            held_bytes: 0,
            last_used: Duration::ZERO,
        }
    }

    pub fn inherit(&mut self, absences: &Absences) {
        self.repair.inherit(absences);
    }

    pub fn note_activity(&mut self, now: Duration, program_bytes: u64, repaired_bytes: u64) {
        self.pacing.note_activity(now, program_bytes, repaired_bytes);
    }

    pub fn is_full_speed(&self, now: Duration) -> bool {
        self.pacing.is_full_speed(now)
    }

    pub fn poll(
        &mut self,
        now: Duration,
        directory: &Directory,
        leases: &Leases,
        slow: BTreeMap<NodeId, Slowness>,
    ) {
        self.slow = slow;
        self.pacing.poll(now, directory);
        let membership = directory.membership().changed;
        let changed = std::mem::replace(&mut self.membership, membership) != membership;
        if changed || self.history.back().is_none_or(|&(last, _)| now >= last + SURVEY_EVERY) {
            self.history.push_back((now, directory.version()));
            while self.history.get(1).is_some_and(|&(then, _)| now >= then + QUIET_OF_MANY_TILES) {
                self.history.pop_front();
            }
            let held_bytes = directory.series.all_held_bytes();
            if held_bytes != self.held_bytes || directory.locks.all().next().is_some() {
                (self.held_bytes, self.last_used) = (held_bytes, now);
            }
            self.assignments.reclaim(now, directory);
            self.pacing.follow(&self.assignments);
            self.passed_on.retain(|&task, _| self.assignments.is_assigned(task));
            self.repair.grace = leases.repair_grace();
            self.homing.survey(directory, &self.assignments);
            self.rebalancing.survey(directory, |node| self.slow.contains_key(&node));
            let coding = leases.narrowest_coding();
            self.recutting.survey(now, directory, &self.assignments, coding, &self.slow);
            self.recutting.find_narrow(directory, self.version_aged(now, SETTLED));
            let due = (coding, self.version_aged(now, QUIET / 4));
            self.repacking.poll(now, directory, &self.assignments, due);
        }
        if changed {
            self.assignments.forgive();
        }
        self.repair.poll(now, directory, &self.assignments, &self.recutting);
        if self.compaction.queue.is_empty() {
            let mut due = self.compaction.candidates(directory);
            due.retain(|&target| {
                self.assignments.is_open(now, target) && self.is_due(now, directory, target)
            });
            self.compaction.queue = due.into();
        }
    }

    /// See [`Repair::is_given_up`].
    pub fn is_given_up(&self, set: &HolderSet) -> bool {
        self.repair.is_given_up(set)
    }

    /// See [`Repair::waits`].
    pub fn repair_waits(
        &self,
        now: Duration,
        directory: &Directory,
        start_left: Duration,
    ) -> Option<Duration> {
        self.repair.waits(now, directory, start_left)
    }

    /// The newest version that is known to be at least `age` old.
    fn version_aged(&self, now: Duration, age: Duration) -> Version {
        let old_enough = self.history.iter().rev().find(|&&(then, _)| now >= then + age);
        old_enough.map_or(Version(0), |&(_, version)| version)
    }

    fn is_due(&self, now: Duration, directory: &Directory, target: Target) -> bool {
        let is_tight = directory.shares().is_flash_tight();
        let quiet = self.version_aged(now, if is_tight { QUIET / 4 } else { QUIET });
        // An open batch keeps what a rewrite replaces, and its parts need the flash.
        let is_held = |id| {
            let arrays = &directory.arrays;
            let is_in_batch = |it: &Array| arrays.holds.open_count_of(it.access.owner) > 0;
            is_tight && arrays.get(id).is_some_and(is_in_batch)
        };
        match target {
            Target::Move(id) => self.repair.due(directory, &self.recutting, id).is_some(),
            Target::Defragment(id, number) => {
                let may_wait = |it: &Array| {
                    let (tiles, entries) = (it.map.live.tile_count(), it.map.live.entries());
                    tiles >= MANY_TILES.max(entries / 4)
                        && it.map.live.bytes() >= tiles as u64 * LEAST_RANK_TILE_BYTES
                        && it.last_write > self.version_aged(now, QUIET_OF_MANY_TILES)
                        && !it.has_overlay()
                        && !directory.shares().is_flash_filling()
                        && directory.shares().could_double(it.access.owner, false)
                };
                if directory.arrays.get(id).is_some_and(may_wait) {
                    return false;
                }
                // One that fills the directory cannot wait for repacking.
                let quiet = if self.repacking.has_claimed(id) { Version(0) } else { quiet };
                !is_held(id) && compaction::is_window_due(directory, id, number, quiet)
            }
            Target::Evacuate(id) => directory.series.get(id.series()).is_some_and(|record| {
                let number = id.number();
                match record.series.get(number) {
                    Some(extent) if directory.series.liveness().spares_left(extent.set) < 0 => {
                        record.live_bytes > 0 && self.repair.is_given_up(extent.set)
                    }
                    _ => {
                        (record.is_worth_rewriting(number, quiet)
                            || compaction::is_due_for_quota(directory, record, number, quiet))
                            && !record
                                .uses
                                .iter()
                                .any(|it| is_held(it.0) || self.repacking.has_claimed(it.0))
                    }
                }
            }),
        }
    }

    pub fn handle_done(
        &mut self,
        now: Duration,
        directory: &Directory,
        node: NodeId,
        done: &[u64],
    ) {
        for &number in done {
            self.assignments.finish(now, (node, number), |target, given_at| {
                self.repacking.has_failed(directory, target)
                    || !has_progressed(directory, target, given_at)
            });
        }
        if !done.is_empty() {
            self.pacing.follow(&self.assignments);
        }
    }

    pub fn has_work_for(&self, node: NodeId) -> bool {
        !self.repair.is_idle()
            || !self.compaction.queue.is_empty()
            || !self.repacking.is_idle()
            || self.assignments.out_on(node) > 0
    }

    pub fn hand_out(
        &mut self,
        now: Duration,
        directory: &Directory,
        leases: &Leases,
        node: NodeId,
        wanted: u32,
    ) -> Vec<(u64, Task)> {
        let waiting = self.passed_on.extract_if((node, 0)..=(node, u64::MAX), |_, _| true);
        let mut tasks: Vec<_> = waiting.map(|((_, number), task)| (number, task)).collect();
        if !directory.membership().members.get(&node).is_some_and(|it| it.takes_shards())
            || (self.is_too_slow(node) && directory.nodes.up().any(|it| !self.is_too_slow(it.0)))
        {
            return tasks;
        }
        let count = self.assignments.room_on(node).min(wanted as usize).min(self.repair.share());
        let mut too_large = 0;
        while tasks.len() < count
            && too_large < MAX_PASSED_ON
            && let Some((target, task)) = self.next(now, directory, node)
        {
            if task.extent_bytes() <= most_extent_bytes(leases, node) {
                tasks.push((self.assignments.assign(now, directory, target, node), task));
            } else {
                too_large += 1;
                self.pass_on(now, directory, leases, target, task);
            }
        }
        tasks
    }

    /// A task on such a node would hold its sources' budget for long. A slow disk delays no task of its own node.
    fn is_too_slow(&self, node: NodeId) -> bool {
        self.slow.get(&node) == Some(&Slowness::Answers)
    }

    /// Gives a task to the least busy of the nodes that have the memory for it. If there is none, it is
    /// done in parts, at best by one with half as much. Failing that any node will do, though that is not
    /// worth it for the sake of balance.
    fn pass_on(
        &mut self,
        now: Duration,
        directory: &Directory,
        leases: &Leases,
        target: Target,
        task: Task,
    ) {
        let least_busy = |bytes| {
            let up = directory.nodes.up().map(|(node, _)| node);
            up.filter(|&node| most_extent_bytes(leases, node) >= bytes)
                .min_by_key(|&node| (self.is_too_slow(node), self.assignments.out_on(node)))
        };
        let bytes = task.extent_bytes();
        let squeezed_bytes = if bytes <= ALWAYS_FITS_BYTES { 0 } else { bytes / 2 };
        let is_for_balance = matches!(task, Task::Reprotect { prefer: Some(_), .. });
        let in_parts = || least_busy(0).filter(|_| !is_for_balance);
        match least_busy(bytes).or_else(|| least_busy(squeezed_bytes)).or_else(in_parts) {
            Some(node)
                if self.assignments.out_on(node) < MAX_UNURGENT_PER_NODE
                    && self.assignments.is_open(now, target) =>
            {
                let number = self.assignments.assign(now, directory, target, node);
                self.passed_on.insert((node, number), task);
            }
            // It is found again.
            Some(_) => {}
            None => self.assignments.back_off(now, target),
        }
    }

    fn next(
        &mut self,
        now: Duration,
        directory: &Directory,
        node: NodeId,
    ) -> Option<(Target, Task)> {
        let admit = |work: &_| self.pacing.admit(now, directory, work, Purpose::Repair);
        let repair =
            self.repair.next(now, directory, &self.assignments, &mut self.recutting, admit);
        if repair.is_some() || self.assignments.out_on(node) >= MAX_UNURGENT_PER_NODE {
            return repair;
        }
        let repacking = self.repacking.next(now, directory, &self.assignments);
        let mut compaction = repacking.or_else(|| self.next_compaction(now, directory));
        if let Some((target, _)) = compaction.take_if(|it| self.is_in_vain(now, directory, it)) {
            self.assignments.back_off(now, target);
        }
        let task =
            compaction.or_else(|| self.recutting.next_widening(now, directory, &self.assignments));
        task.or_else(|| {
            if !self.homing.is_done() {
                let is_slow = |node| self.slow.contains_key(&node);
                return self.homing.next(now, directory, &self.assignments, is_slow);
            } else if self.slow.contains_key(&node) {
                return None;
            }
            let settled = self.version_aged(now, SETTLED);
            self.rebalancing.next(now, directory, &self.assignments, node, settled)
        })
        .filter(|work| self.pacing.admit(now, directory, work, Purpose::Balance))
    }

    /// Whether a compaction would only fail again for want of room. Its size is an estimate, which leaves
    /// out gaps and compression, so only an idle pool goes by it, and only after many attempts.
    fn is_in_vain(&self, now: Duration, directory: &Directory, work: &(Target, Task)) -> bool {
        let (target, Task::Compact { bytes, scratch, .. }) = work else { return false };
        let (liveness, bytes) = (directory.series.liveness(), length(bytes).min(WINDOW_BYTES));
        now >= self.last_used + IDLE_AFTER
            && self.assignments.keeps_failing(*target)
            && !self.recutting.has_room_for(liveness, bytes, *scratch)
    }

    fn next_compaction(&mut self, now: Duration, directory: &Directory) -> Option<(Target, Task)> {
        // Planning runs on the leader's one thread, and among tiles it can take many steps.
        let budget = StepBudget::full(ANSWERING);
        let steps_before = budget.left();
        while now >= self.compaction.paused_until
            && let Some(target) = self.compaction.queue.pop_front()
        {
            let task = match target {
                _ if !self.assignments.is_open(now, target)
                    || !self.is_due(now, directory, target) =>
                {
                    continue;
                }
                Target::Defragment(id, number) => {
                    compaction::defragment(directory, id, number, &budget)
                }
                Target::Evacuate(id) | Target::Move(id) => {
                    compaction::evacuate(directory, id, &budget)
                }
            };
            if let steps @ LONG_PLAN_STEPS.. = steps_before - budget.left() {
                self.compaction.paused_until = now + PAUSE_PER_STEP * steps as u32;
            }
            match task {
                Some(task) => return Some((target, task)),
                None => self.assignments.back_off(now, target),
            }
        }
        None
    }
}

fn most_extent_bytes(leases: &Leases, node: NodeId) -> u64 {
    leases.report(node).map_or(0, |it| it.most_extent_bytes)
}

/// Whether what a target is about has changed for the better since its task was given out.
fn has_progressed(directory: &Directory, target: Target, given_at: Version) -> bool {
    match target {
        Target::Move(id) => directory.series.extent(id).is_none_or(|(record, extent)| {
            // A move that leaves the extent in need must not be repeated at full speed.
            let key = (directory.series.liveness().spares_of(&extent), id);
            record.moved > given_at && !directory.series.health().needing_repair.contains(&key)
        }),
        Target::Evacuate(id) => {
            directory.series.extent(id).is_none_or(|(it, _)| it.touched > given_at)
        }
        Target::Defragment(id, number) => {
            !compaction::is_window_due(directory, id, number, given_at)
        }
    }
}
