//! Gives a node that came into service empty its share of the data that was there before it, and
//! relieves a node that is nearly full.
//!
//! Shards move only to a node that is short of its share and may hold them, and only from one that
//! keeps its own share, so nothing moves back and forth. Newer data is spread by its writers.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::directory::Task;
use saltpan_proto::{Extent, ExtentId, HolderSet, NodeId, Version};

use super::assignments::{Assignments, Target};
use crate::Directory;
use crate::index::spans::length;
use crate::series::Record;

/// A node has its share once it is this full, relative to the pool.
const FAIR_SHARE: f64 = 0.85;
/// Likewise while some node is nearly full. Users' writes are refused only a few points later.
const FAIR_SHARE_WHEN_FULL: f64 = 0.95;
/// A node that is this full gives shards to any that is short of its share.
pub(super) const NEARLY_FULL: f64 = 0.8;
/// Less than this is not worth moving anything for, unless it is a hundredth of the node's flash.
const MIN_SHORTFALL_BYTES: f64 = (1 << 20) as f64;
const SOURCES_TRIED: usize = 4;
const MAX_LOOKED_AT: usize = 64;
/// After a search that found nothing. Any heartbeat may start one, on the leader's one thread.
const REST_PER_MEMBER: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub(super) struct Rebalancing {
    /// How full a node is once it has its share.
    share: f64,
    /// The fullest of the nodes that are up. A slow one's shards must be rebuilt, so it counts only if nearly full.
    sources: Vec<NodeId>,
    cursors: BTreeMap<NodeId, ExtentId>,
    resting_until: BTreeMap<NodeId, Duration>,
    /// Handed out and not done yet. If these did not count, all would be taken from one node.
    moves: BTreeMap<ExtentId, Move>,
}

#[derive(Debug)]
struct Move {
    extents: Vec<ExtentId>,
    from: NodeId,
    to: NodeId,
    bytes: f64,
}

fn capacity(directory: &Directory, node: NodeId) -> f64 {
    let member = directory.membership().members.get(&node);
    member.map_or(1, |member| member.capacity_bytes.max(1)) as f64
}

/// How full a node would be with `extra_bytes` more.
pub(super) fn fill(directory: &Directory, node: NodeId, extra_bytes: f64) -> f64 {
    (directory.series.held_bytes(node) as f64 + extra_bytes) / capacity(directory, node)
}

/// The first step of a series in which a shard could move `from` one node `to` another: its extents
/// are free, well protected and mostly live.
fn movable(
    directory: &Directory,
    record: &Record,
    (from, to): (NodeId, NodeId),
    is_free: impl Fn(ExtentId) -> bool,
) -> Vec<Extent> {
    let (series, liveness) = (&record.series, directory.series.liveness());
    let is_beside = |holder| liveness.domain_of(holder) == liveness.domain_of(to);
    let suits = |set: &HolderSet| {
        liveness.spares_left(set) >= liveness.spares_to_restore(set, false)
            && set.nodes().any(|holder| holder == from)
            && !liveness.shares_domain(set)
            && set.nodes().all(|holder| holder == from || !is_beside(holder))
    };
    let suitable: Vec<_> = series.sets().iter().map(suits).collect();
    if !suitable.contains(&true) {
        return Vec::new();
    }
    let is_worth_it = |number| {
        is_free(series.id.extent(number))
            && record.kept.of(series, number) * 2 > length(&series.bytes_of(number))
    };
    let first = series.extents().find(|it| suitable[it.set_number] && is_worth_it(it.number));
    let step = first.into_iter().flat_map(|first| record.step_from(first.number));
    step.filter(|extent| is_worth_it(extent.id.number())).collect()
}

impl Rebalancing {
    pub fn survey(&mut self, directory: &Directory, is_slow: impl Fn(NodeId) -> bool) {
        let mut fills: Vec<_> =
            directory.nodes.up().map(|(node, _)| (fill(directory, node, 0.0), node)).collect();
        let held: f64 = fills.iter().map(|&(fill, node)| fill * capacity(directory, node)).sum();
        let offered: f64 = fills.iter().map(|&(_, node)| capacity(directory, node)).sum();
        let is_any_full = fills.iter().any(|it| it.0 >= NEARLY_FULL);
        let fair = if is_any_full { FAIR_SHARE_WHEN_FULL } else { FAIR_SHARE };
        self.share = fair * held / offered.max(1.0);
        fills.retain(|&(fill, node)| fill >= NEARLY_FULL || !is_slow(node));
        fills.sort_by(|a, b| b.0.total_cmp(&a.0));
        self.sources = fills.iter().take(SOURCES_TRIED).map(|&(_, node)| node).collect();
    }

    /// Shards for `node` to take over, of a series that was written before `settled`.
    pub fn next(
        &mut self,
        now: Duration,
        directory: &Directory,
        assignments: &Assignments,
        node: NodeId,
        settled: Version,
    ) -> Option<(Target, Task)> {
        let least_bytes = MIN_SHORTFALL_BYTES.min(capacity(directory, node) / 100.0);
        if fill(directory, node, least_bytes) > self.share
            || self.resting_until.get(&node).is_some_and(|&until| now < until)
        {
            return None;
        }
        let arrived = directory.nodes.records.get(&node)?.empty_at;
        self.forget_finished(now, directory, assignments);
        let (share, own_due) = (self.share, self.bytes_due(node));
        if fill(directory, node, own_due + least_bytes) > share {
            return None;
        }
        for (source, source_due) in self.fullest_first(directory) {
            let is_nearly_full = fill(directory, source, source_due) >= NEARLY_FULL;
            let after = self.cursors.remove(&source);
            let records = directory.series.held_by(source, after.unwrap_or_default().series());
            let last_of = |record: &Record| record.series.id.extent(u32::MAX);
            for record in records.filter(|it| Some(last_of(it)) > after).take(MAX_LOOKED_AT) {
                let is_old = !record.scratch
                    && (record.born < arrived || is_nearly_full)
                    && record.born <= settled
                    && record.live_bytes * 2 > record.kept.total();
                if !is_old {
                    self.cursors.insert(source, last_of(record));
                    continue;
                }
                let is_free = |id| Some(id) > after && self.is_free(now, assignments, id);
                let mut extents = movable(directory, record, (source, node), is_free);
                // The source keeps its own share, and ends up no emptier than the node.
                let mut bytes = 0.0;
                extents.retain(|extent| {
                    let more = bytes + extent.shard_bytes() as f64;
                    let fits = fill(directory, node, own_due + bytes) < share
                        && fill(directory, source, source_due - more)
                            >= fill(directory, node, own_due + more).max(share);
                    bytes = if fits { more } else { bytes };
                    fits
                });
                let ids: Vec<_> = extents.iter().map(|extent| extent.id).collect();
                self.cursors.insert(source, ids.first().copied().unwrap_or(last_of(record)));
                if let Some(&id) = ids.first() {
                    self.moves.insert(id, Move { extents: ids, from: source, to: node, bytes });
                    let (vacate, prefer) = (Some(source), Some(node));
                    let task = Task::Reprotect {
                        extents,
                        vacate,
                        excused: Vec::new(),
                        prefer,
                        scratch: false,
                    };
                    return Some((Target::Move(id), task));
                }
            }
        }
        let members = directory.membership().members.len() as u32;
        self.resting_until.insert(node, now + REST_PER_MEMBER * members);
        None
    }

    fn is_free(&self, now: Duration, assignments: &Assignments, id: ExtentId) -> bool {
        assignments.is_open(now, Target::Move(id))
            && !self.moves.values().any(|it| it.extents.contains(&id))
    }

    fn forget_finished(&mut self, now: Duration, directory: &Directory, assignments: &Assignments) {
        self.moves.retain(|&id, &mut Move { from, .. }| {
            let found =
                directory.series.extent(id).filter(|_| !assignments.is_open(now, Target::Move(id)));
            found.is_some_and(|(_, extent)| extent.shards().any(|(holder, _)| holder == from))
        });
    }

    /// What the moves under way will add to a node. Negative if they take from it.
    fn bytes_due(&self, node: NodeId) -> f64 {
        let sign = |each: &Move| f64::from(each.to == node) - f64::from(each.from == node);
        self.moves.values().map(|each| sign(each) * each.bytes).sum()
    }

    /// The sources, each with its [`Self::bytes_due`]. Many moves can end between two surveys.
    fn fullest_first(&self, directory: &Directory) -> Vec<(NodeId, f64)> {
        let mut sources: Vec<_> = self.sources.iter().map(|&id| (id, self.bytes_due(id))).collect();
        sources.sort_by(|a, b| fill(directory, b.0, b.1).total_cmp(&fill(directory, a.0, a.1)));
        sources
    }
}
