//! Processes that are not at their nodes' addresses on record, and what to tell the operator of them.
//!
//! Such a process may have moved, or be a clone or part of a copy of the pool. Only the operator
//! knows which. Until they say, it answers nobody and nobody answers it.

use std::collections::BTreeMap;

use saltpan_proto::{NodeId, Version};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Config;
use crate::histories::is_recent;
use crate::pool_view::PoolView;

/// The answer to a call from such a process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Refusal {
    /// Its node's address, or nothing if a renumbering has left it out.
    pub on_record: String,
    /// The version of the membership that says so.
    pub as_of: Version,
}

/// The refusals that a node has lately given and got.
#[derive(Default)]
pub(crate) struct Misplaced {
    callers: BTreeMap<NodeId, (Instant, String)>,
    refusal: Option<(Instant, Refusal)>,
}

impl Misplaced {
    /// Returns whether the caller is new.
    pub fn handle_caller(&mut self, node: NodeId, address: &str) -> bool {
        self.callers.retain(|_, (at, _)| is_recent(Some(*at)));
        self.callers.insert(node, (Instant::now(), address.into())).is_none()
    }

    /// A node that knows no more than this one has yet to hear of a move, or to be renumbered.
    pub fn handle_refusal(&mut self, view: &PoolView, refusal: Refusal) {
        if refusal.as_of > view.membership.changed {
            self.refusal = Some((Instant::now(), refusal));
        }
    }

    pub fn callers(&self, view: &PoolView) -> Vec<(NodeId, String)> {
        let callers = self.callers.iter();
        callers
            .filter(|&(&node, (at, address))| is_recent(Some(*at)) && !view.admits(node, address))
            .map(|(&node, (_, address))| (node, address.clone()))
            .collect()
    }

    /// The address on record, if this node or another has it as not this process's own.
    pub fn recorded_elsewhere(&self, view: &PoolView, own: &Config) -> Option<String> {
        let holds = |(at, refusal): &&(Instant, Refusal)| {
            is_recent(Some(*at)) && refusal.as_of > view.membership.changed
        };
        let by_others = self.refusal.as_ref().filter(holds).map(|(_, it)| it.on_record.as_str());
        let by_itself = view.address_on_record(own.node).filter(|&it| it != own.address);
        by_others.or(by_itself).map(Into::into)
    }
}

/// For the node itself.
pub(crate) fn explain_own(Config { node, address, .. }: &Config, on_record: &str) -> String {
    let on_record = if on_record.is_empty() { "none" } else { on_record };
    format!(
        "this process is at {address}, but node {node}'s address on record is {on_record}; if it has \
         moved, run `saltpan move-node {node} {address}` on another node, or if the whole pool is \
         stopped `saltpan renumber` on each; if it is a copy, stop it"
    )
}

/// For a node that it has called, and whose directory does not answer.
pub(crate) fn explain_caller(node: NodeId, address: &str) -> String {
    format!(
        "node {node} calls from {address}, which is not its address on record, and counts as silent \
         until `saltpan move-node {node} {address}` in a directory that runs, or `saltpan renumber` \
         on every stopped node"
    )
}
