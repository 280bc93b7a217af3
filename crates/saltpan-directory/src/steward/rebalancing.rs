//! Gives a node that came into service empty its share of the data that was there before it.
//!
//! Shards move only to such a node, only from one that keeps its own share, and only if they are
//! older than its arrival, so nothing moves back and forth. Newer data is spread by its writers.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use saltpan_proto::directory::Chore;
use saltpan_proto::{ExtentId, NodeId, Version};

use super::jobs::{Job, Jobs};
use crate::Directory;

/// A node has its share once it is this full, relative to the pool.
const FAIR_SHARE: f64 = 0.85;
/// Less than this is not worth moving anything for.
const MIN_SHORTFALL_BYTES: f64 = (1 << 20) as f64;
const SOURCES_TRIED: usize = 4;
const MAX_LOOKED_AT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Rebalancing {
    /// How full the nodes that are up are, together.
    pool_fill: f64,
    /// The fullest of them.
    sources: Vec<NodeId>,
    cursors: BTreeMap<NodeId, ExtentId>,
    /// Handed out and not done yet. If these did not count, all would be taken from one node.
    moves: BTreeMap<ExtentId, Move>,
}

#[derive(Debug)]
struct Move {
    from: NodeId,
    to: NodeId,
    bytes: f64,
}

fn capacity(directory: &Directory, node: NodeId) -> f64 {
    let member = directory.membership().members.get(&node);
    member.map_or(1, |member| member.capacity_bytes.max(1)) as f64
}

/// How full a node would be with `extra_bytes` more.
fn fill(directory: &Directory, node: NodeId, extra_bytes: f64) -> f64 {
    (directory.extents.held_bytes(node) as f64 + extra_bytes) / capacity(directory, node)
}

impl Rebalancing {
    pub fn survey(&mut self, directory: &Directory) {
        let mut fills: Vec<_> =
            directory.nodes.up().map(|(node, _)| (fill(directory, node, 0.0), node)).collect();
        let held: f64 = fills.iter().map(|&(fill, node)| fill * capacity(directory, node)).sum();
        let offered: f64 = fills.iter().map(|&(_, node)| capacity(directory, node)).sum();
        self.pool_fill = held / offered.max(1.0);
        fills.sort_by(|a, b| b.0.total_cmp(&a.0));
        self.sources = fills.iter().take(SOURCES_TRIED).map(|&(_, node)| node).collect();
    }

    /// A shard for `node` to take over, of an extent that has been left alone since `settled`.
    pub fn next(
        &mut self,
        now: Duration,
        directory: &Directory,
        jobs: &Jobs,
        node: NodeId,
        settled: Version,
    ) -> Option<(Job, Chore)> {
        if fill(directory, node, MIN_SHORTFALL_BYTES) > self.pool_fill * FAIR_SHARE {
            return None;
        }
        let arrived = directory.nodes.tenures.get(&node)?.empty_at;
        let standing = directory.extents.standing();
        self.forget_finished(now, directory, jobs);
        let (share, own_due) = (self.pool_fill * FAIR_SHARE, self.bytes_due(node));
        if fill(directory, node, own_due + MIN_SHORTFALL_BYTES) > share {
            return None;
        }
        for (source, source_due) in self.fullest_first(directory) {
            let from = self.cursors.remove(&source).map_or(Bound::Unbounded, Bound::Excluded);
            for record in directory.extents.held_by(source, from).take(MAX_LOOKED_AT) {
                let (extent, job) = (&record.extent, Job::Move(record.extent.id));
                let shard_bytes = extent.shard_bytes() as f64;
                let source_left = fill(directory, source, source_due - shard_bytes);
                self.cursors.insert(source, extent.id);
                if !record.scratch
                    && record.born < arrived
                    && record.touched <= settled
                    && record.live_bytes * 2 > extent.len
                    && standing.spares_left(extent) >= standing.wanted_spares(false)
                    && extent.shards().all(|(holder, _)| holder != node)
                    && source_left >= fill(directory, node, own_due + shard_bytes).max(share)
                    && jobs.is_open(now, job)
                {
                    self.moves
                        .insert(extent.id, Move { from: source, to: node, bytes: shard_bytes });
                    let (extent, vacate, prefer) = (extent.clone(), Some(source), Some(node));
                    return Some((
                        job,
                        Chore::Reprotect { extent, vacate, prefer, scratch: false },
                    ));
                }
            }
        }
        None
    }

    fn forget_finished(&mut self, now: Duration, directory: &Directory, jobs: &Jobs) {
        self.moves.retain(|&id, &mut Move { from, .. }| {
            let record = directory.extents.get(id).filter(|_| !jobs.is_open(now, Job::Move(id)));
            record.is_some_and(|record| record.extent.shards().any(|(holder, _)| holder == from))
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
