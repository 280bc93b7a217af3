//! Which state a voter goes on from. Pure.
//!
//! The converted log is only a snapshot, which counts as committed, so it must be a state of the one
//! history. Two kinds are, on whichever machine they are chosen:
//!
//! - One that some node knew to be committed. Voters may take different ones: the newest leads, and
//!   sends the others its own. But the entries after it are dropped, and a leader may have confirmed
//!   them. So a voter takes it only if nothing that it drops matters.
//! - The end of the newest of all the voters' logs, which has every commit, as after any restart.
//!   Only a machine that has every voter's checkpoint can know it.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use itertools::Itertools;
use saltpan_proto::NodeId;

use crate::Format;
use crate::checkpoint::{Checkpoint, Log, State};

/// What one machine knows of the stopped pool.
#[derive(Default)]
pub struct Evidence {
    /// Those of the nodes that it converts, and of any others.
    pub checkpoints: Vec<Checkpoint>,
    /// The nodes that it has seen to hold nothing of the directory.
    pub empty: BTreeSet<NodeId>,
}

impl Evidence {
    /// The state for these nodes. None if none of them has a log.
    pub(crate) fn choose(&self, nodes: &BTreeSet<NodeId>) -> Result<Option<&State>> {
        if let Some(node) = self.checkpoints.iter().map(|it| it.node).duplicates().next() {
            bail!("there are two checkpoints of node {node}; give only that of its last stop");
        }
        let own = Vec::from_iter(self.logs().filter(|(node, _)| nodes.contains(node)));
        let known = self.logs().map(|(_, log)| &log.committed).max_by_key(|it| it.point.position);
        let newest = self.logs().map(|(_, log)| log).max_by_key(|it| it.end().point.position);
        let Some((known, newest)) = known.zip(newest).filter(|_| !own.is_empty()) else {
            return Ok(None);
        };
        let release = self.newest_format().release();
        for (node, log) in self.logs() {
            ensure!(
                !log.committed.point.is_forked_from(&known.point),
                "node {node} has another history than the rest; start the pool with {release}, \
                 and see `saltpan status`"
            );
        }
        let position = known.point.position;
        let is_enough = !newest.matters_beyond(position)
            && self.checkpoints.iter().all(|it| it.watermark.committed() <= position);
        let doubt = self.doubt_in(newest);
        match (doubt, own.iter().find(|(_, log)| log.matters_beyond(position))) {
            (None, _) if !is_enough => Ok(Some(newest.end())),
            (None, _) | (_, None) => Ok(Some(known)),
            (Some(doubt), Some((node, _))) => bail!(
                "node {node} stopped amid changes that it did not know to be committed, and {doubt} \
                 stop all programs, and start and stop the pool again with {release}. If the pool \
                 already runs this release and is fully protected, empty this node's `dir` instead"
            ),
        }
    }

    fn newest_format(&self) -> Format {
        self.logs().map(|(_, log)| log.committed.format).max().unwrap_or_default()
    }

    fn logs(&self) -> impl Iterator<Item = (NodeId, &Log)> {
        self.checkpoints.iter().filter_map(|it| Some((it.node, it.log()?)))
    }

    /// Why the newest of these logs may lack a commit, and the start of the remedy.
    fn doubt_in(&self, newest: &Log) -> Option<String> {
        let points = [&newest.committed.point, &newest.end().point];
        let is_seen =
            |node| self.empty.contains(&node) || self.checkpoints.iter().any(|it| it.node == node);
        let unseen = BTreeSet::from_iter(
            points.iter().flat_map(|it| it.voters()).filter(|&it| !is_seen(it)),
        );
        let is_intact = |node| self.logs().any(|(it, log)| it == node && log.intact);
        if !unseen.is_empty() {
            Some(format!(
                "only the other voters' logs can tell; give the checkpoints of nodes {} with \
                 --checkpoint (`saltpan upgrade --save-checkpoint` writes a node's), or else",
                unseen.iter().join(", ")
            ))
        } else if !points.iter().all(|it| it.meets_every_quorum(is_intact))
            || self.checkpoints.iter().any(|it| it.watermark.committed() > points[1].position)
        {
            Some("the voters' logs are damaged or out of date;".into())
        } else {
            None
        }
    }
}
