//! Nodes that are expected back: those that an operator holds, and those that a starting pool awaits.
//!
//! The time that is left is part of the state, and the leader counts it down by log entries. So it survives
//! changes of leader, depends on no machine's date, and stands still while the pool is stopped.

use crate::proto::directory::NodeState;
use crate::proto::{Error, NodeId, Result, User};

use crate::directory::Directory;

/// A node that is away for longer should be drained.
const LONGEST_HOLD_S: u32 = 7 * 24 * 3600;

impl Directory {
    pub(crate) fn hold(&mut self, nodes: &[NodeId], for_s: u32, user: &User) -> Result<()> {
        if for_s > LONGEST_HOLD_S {
            let advice = "a hold lasts at most 7 days; drain a node that will be away for longer";
            return Err(Error::BadValue(advice.into()));
        }
        nodes.iter().try_for_each(|&node| self.managed(node, user).map(drop))?;
        self.nodes.held_for_s.extend(nodes.iter().map(|&node| (node, for_s)));
        if for_s == 0 {
            self.age_holds(0);
            self.stop_awaiting(nodes);
        }
        Ok(())
    }

    pub(crate) fn age_holds(&mut self, elapsed_s: u32) {
        self.nodes.held_for_s.retain(|_, left_s| {
            *left_s = left_s.saturating_sub(elapsed_s);
            *left_s > 0
        });
    }

    /// One that was down when the directory stopped is awaited too: it may only have been switched off first.
    pub(crate) fn await_members(&mut self, lost: &[NodeId]) {
        let members = self.membership().members.iter().filter(|&(node, member)| {
            member.state != NodeState::Drained
                && self.series.held_bytes(*node) > 0
                && !lost.contains(node)
        });
        let awaited = members.map(|(&node, _)| node).collect();
        let membership = &mut self.nodes.membership;
        if membership.awaited != awaited {
            (membership.awaited, membership.changed) = (awaited, self.version);
        }
    }

    pub(crate) fn stop_awaiting(&mut self, nodes: &[NodeId]) {
        for node in nodes {
            if self.nodes.membership.awaited.remove(node) {
                self.nodes.membership.changed = self.version;
            }
        }
    }
}
