//! What an upgrade will write, worked out before anything is changed.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use saltpan_consensus::implant::{self, Point};
use saltpan_directory::Frozen;
use saltpan_proto::{NodeId, PoolId};

use crate::{Checkpoint, Evidence, room, state};

/// The new directory for the voters among some nodes.
pub struct Plan {
    state: Option<(Point, Frozen)>,
    /// What to tell the operator, a line each.
    pub lines: Vec<String>,
}

impl Plan {
    /// `evidence` must have the checkpoints of those of `nodes` that hold anything.
    pub fn new(pool: PoolId, nodes: &BTreeSet<NodeId>, evidence: &Evidence) -> Result<Self> {
        for Checkpoint { pool: other, node, .. } in &evidence.checkpoints {
            ensure!(
                *other == pool,
                "the checkpoint of node {node} is of pool {other}, and this is {pool}"
            );
        }
        let Some(chosen) = evidence.choose(nodes)? else {
            let lines = vec!["No copy of the directory is here, so only the mark and the commit watermark change.".into()];
            return Ok(Self { state: None, lines });
        };
        let (directory, catalog) = state::convert(&chosen.directory, pool)?;
        room::check(&directory, catalog.groups.len())?;
        let summary = format!(
            "The directory goes on from version {}. Arrays: {}. Groups: {}. Snapshots: {}. No shard moves.",
            chosen.point.position.index,
            catalog.arrays.len(),
            catalog.groups.len(),
            catalog.snapshots.len()
        );
        let lines = [vec![summary], catalog.notes].concat();
        Ok(Self { state: Some((chosen.point.clone(), directory.freeze())), lines })
    }

    /// Only a node that had a log gets one.
    pub(crate) fn log_for(&self, checkpoint: &Checkpoint) -> Option<implant::Log<'_>> {
        let (old, (point, directory)) = checkpoint.log().zip(self.state.as_ref())?;
        Some(implant::Log { point, directory, term: old.term, intact: old.intact })
    }
}
