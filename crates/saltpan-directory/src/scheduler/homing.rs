//! Rebalancing in a large pool: a node that came into service empty gets the shards of its own copysets.
//!
//! Those lie on the nodes that stood in for it, or whose seats it took. Any other shards would fill it just
//! as well, but each would make a new set of holders.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use saltpan_proto::directory::{NodeState, Rings, Task};
use saltpan_proto::{ExtentId, HolderSet, NodeId, SeriesId, Version};

use super::assignments::{Assignments, Target};
use super::rebalancing::{NEARLY_FULL, fill};
use crate::Directory;
use crate::series::Record;

const MAX_LOOKED_AT_PER_SURVEY: usize = 16 << 10;
/// Finding a set's copyset takes about as long as looking at this many extents.
const EXTENTS_PER_SET: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Homing {
    /// The rings, as of this version of the membership.
    rings: (Version, Rings),
    /// When a node last came into service empty. Later data was placed by writers that knew of it.
    arrived: Version,
    cursor: SeriesId,
    /// Whether the pass that is under way has found a move, and whether the last found none.
    has_found: bool,
    is_done: bool,
    /// The first extents of steps.
    queue: VecDeque<ExtentId>,
}

impl Homing {
    /// Looks through the next few series.
    pub fn survey(&mut self, directory: &Directory, assignments: &Assignments) {
        let arrivals = directory.nodes.records.values().map(|it| it.empty_at);
        let (arrived, membership) = (arrivals.max().unwrap_or_default(), directory.membership());
        if arrived != self.arrived {
            let is_done = directory.series.all_held_bytes() == 0;
            *self = Self { arrived, is_done, ..Self::default() };
        }
        if !self.is_done && self.rings.0 != membership.changed {
            self.rings = (membership.changed, Rings::of(membership));
            self.is_done = !self.rings.1.is_stable();
        }
        if self.is_done || !self.queue.is_empty() {
            return;
        }
        let mut looked_at = 0;
        for record in directory.series.all_from(std::mem::take(&mut self.cursor)) {
            let series = &record.series;
            if looked_at >= MAX_LOOKED_AT_PER_SURVEY {
                self.cursor = series.id;
                return;
            }
            looked_at += series.count() as usize + EXTENTS_PER_SET * series.sets().len();
            if record.born < arrived && !record.scratch {
                self.queue_steps(directory, assignments, record);
            }
        }
        self.is_done = !std::mem::take(&mut self.has_found);
    }

    fn queue_steps(&mut self, directory: &Directory, assignments: &Assignments, record: &Record) {
        let (series, mut steps) = (&record.series, BTreeSet::new());
        let moves = Vec::from_iter(series.sets().iter().map(|set| self.move_of(directory, set)));
        for extent in series.extents().filter(|it| moves[it.set_number].is_some()) {
            let id = series.id.extent(extent.number);
            if steps.insert(Record::step_key(&extent))
                && !assignments.keeps_failing(Target::Move(id))
            {
                self.queue.push_back(id);
                self.has_found = true;
            }
        }
    }

    /// Leaves alone what waits for repair or a drain.
    fn move_of(&self, directory: &Directory, set: &HolderSet) -> Option<(NodeId, NodeId)> {
        let is_up = |&node: &NodeId| directory.nodes.state(node) == Some(NodeState::Up);
        let holders = Vec::from_iter(set.nodes().filter(is_up));
        holders.get(set.layout.width() - 1)?;
        let moves = self.rings.1.moves_home(directory.membership(), &holders);
        moves.into_iter().find(|&(_, to)| fill(directory, to, 0.0) < NEARLY_FULL)
    }

    /// Until then, no other shards are moved for the sake of balance.
    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// A move to or from a slow node is left for a later pass.
    pub fn next(
        &mut self,
        now: Duration,
        directory: &Directory,
        assignments: &Assignments,
        is_slow: impl Fn(NodeId) -> bool,
    ) -> Option<(Target, Task)> {
        while let Some(id) = self.queue.pop_front() {
            if assignments.is_open(now, Target::Move(id))
                && let Some(record) = directory.series.get(id.series())
                && let Some(extent) = record.series.get(id.number())
                && let Some((from, to)) = self.move_of(directory, extent.set)
                && !is_slow(from)
                && !is_slow(to)
            {
                let (extents, excused) = (record.step_from(id.number()).collect(), Vec::new());
                let (vacate, prefer) = (Some(from), Some(to));
                let task = Task::Reprotect { extents, scratch: false, vacate, excused, prefer };
                return Some((Target::Move(id), task));
            }
        }
        None
    }
}
