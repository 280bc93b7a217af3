//! What an upgrade will write, worked out before anything is changed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use saltpan_consensus::implant::{self, Point};
use saltpan_directory::Frozen;
use saltpan_proto::{NodeId, PoolId};

use crate::{Checkpoint, Evidence, Format, UNREADABLE, from_7, from_9, room};

/// The new directory for the voters among some nodes.
pub struct Plan {
    state: Option<(Point, Frozen)>,
    /// What to tell the operator, a line each.
    pub lines: Vec<String>,
    /// See [`saltpan_legacy::Converted::disputed`].
    disputed: BTreeMap<String, String>,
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
            return Ok(Self { state: None, lines, disputed: BTreeMap::new() });
        };
        let version = chosen.point.position.index;
        if chosen.format != Format::V7 {
            let directory = from_9::convert(&chosen.directory).context(UNREADABLE)?;
            let lines =
                vec![format!("The directory goes on from version {version}. No shard moves.")];
            let state = Some((chosen.point.clone(), directory.freeze()));
            return Ok(Self { state, lines, disputed: BTreeMap::new() });
        }
        let (format_9, catalog) = from_7::convert(&chosen.directory, pool)?;
        let directory = from_9::convert(&format_9).context(UNREADABLE)?;
        room::check(&directory, catalog.groups.len())?;
        let summary = format!(
            "The directory goes on from version {version}. Arrays: {}. Groups: {}. Snapshots: {}. No shard moves.",
            catalog.arrays.len(),
            catalog.groups.len(),
            catalog.snapshots.len()
        );
        let lines =
            [vec![summary], catalog.notes, catalog.disputed.values().cloned().collect()].concat();
        let state = Some((chosen.point.clone(), directory.freeze()));
        Ok(Self { state, lines, disputed: catalog.disputed })
    }

    /// Fails if the upgrade changes what some reader gets of a group, other than those `accepted`.
    /// Accepting changes nothing in the result, so all machines still get the same.
    pub fn check_readers(&self, accepted: &[String]) -> Result<()> {
        let open = || self.disputed.iter().filter(|(group, _)| !accepted.contains(group));
        ensure!(
            open().next().is_none(),
            "some groups read differently by which name was opened, and can now have only one \
             description:\n{}\nSettle them under the old release, or accept that with `{}`",
            open().map(|(_, how)| format!("- {how}")).format("\n"),
            open().map(|(group, _)| format!("--accept-group {group:?}")).format(" ")
        );
        Ok(())
    }

    /// Only a node that had a log gets one.
    pub(crate) fn log_for(&self, checkpoint: &Checkpoint) -> Option<implant::Log<'_>> {
        let (old, (point, directory)) = checkpoint.log().zip(self.state.as_ref())?;
        Some(implant::Log { point, directory, term: old.term, intact: old.intact })
    }
}
