//! The nodes' counters at one moment, and how they grew between two.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use saltpan_client::{Counters, Pool};
use serde::{Deserialize, Serialize};

use crate::clock::wall_clock;

/// A node too busy to answer a status call in time is asked again.
const ATTEMPTS: usize = 5;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at_s: f64,
    pub leader: Option<u32>,
    pub voters: Vec<u32>,
    pub map_entries: u64,
    pub extents: u64,
    /// Of the nodes that answered.
    pub nodes: BTreeMap<u32, Counters>,
}

impl Sample {
    pub fn take(pool: &Pool) -> Result<Self> {
        let mut sample = Self::default();
        let mut trouble = None;
        for _ in 0..ATTEMPTS {
            let status = pool.status()?;
            let mut is_whole = true;
            for node in status.nodes {
                match node.report {
                    Some(report) if !sample.nodes.contains_key(&node.id.0) => {
                        sample.voters.extend(report.voter.then_some(node.id.0));
                        sample.leader = report.leader.then_some(node.id.0).or(sample.leader);
                        sample.nodes.insert(node.id.0, report.counters);
                    }
                    _ => is_whole &= !node.state.serves() || sample.nodes.contains_key(&node.id.0),
                }
            }
            trouble = status.directory.as_ref().err().cloned();
            if let Ok(directory) = status.directory {
                (sample.map_entries, sample.extents) = (directory.map_entries, directory.extents);
            }
            sample.at_s = wall_clock().as_secs_f64();
            if is_whole && trouble.is_none() {
                break;
            }
        }
        trouble.map_or(Ok(sample), |why| Err(anyhow!(why)))
    }

    /// One figure of every node.
    pub fn levels(&self, name: &str) -> PerNode {
        let level = |counters: &Counters| counters.get(name).copied().unwrap_or(0);
        PerNode(self.nodes.iter().map(|(&node, counters)| (node, level(counters))).collect())
    }
}

/// One figure for each node.
pub struct PerNode(BTreeMap<u32, u64>);

impl PerNode {
    pub fn sum(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn max(&self) -> u64 {
        self.0.values().copied().max().unwrap_or(0)
    }

    pub fn mean(&self) -> f64 {
        self.sum() as f64 / self.0.len() as f64
    }

    pub fn of(&self, node: Option<u32>) -> u64 {
        node.and_then(|node| self.0.get(&node).copied()).unwrap_or(0)
    }

    pub fn without(mut self, nodes: &[u32]) -> Self {
        self.0.retain(|node, _| !nodes.contains(node));
        self
    }
}

/// The time between two samples.
pub struct Interval<'a> {
    pub before: &'a Sample,
    pub after: &'a Sample,
}

impl Interval<'_> {
    pub fn seconds(&self) -> f64 {
        self.after.at_s - self.before.at_s
    }

    /// By how much a counter grew, on each node that answered both times.
    pub fn gains(&self, name: &str) -> PerNode {
        let (before, after) = (self.before.levels(name).0, self.after.levels(name).0);
        let gain =
            |(node, after): (u32, u64)| Some((node, after.saturating_sub(*before.get(&node)?)));
        PerNode(after.into_iter().filter_map(gain).collect())
    }

    /// The cores that the leader spent on what a counter of microseconds counts.
    pub fn leader_cores(&self, name: &str) -> f64 {
        self.gains(name).of(self.after.leader) as f64 / 1e6 / self.seconds()
    }
}
