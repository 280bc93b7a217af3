//! Raising the pool's format. See [`saltpan_proto::release`].

use itertools::Itertools;
use saltpan_proto::directory::NodeState;
use saltpan_proto::release::{Format, Release, Upgrade};
use saltpan_proto::{Error, NodeId, Result, User};

use crate::Directory;

const MAX_NAMED_NODES: usize = 32;

impl Directory {
    pub(crate) fn upgrade(&mut self, step: &Upgrade) -> Result<()> {
        if let Upgrade::Require { format, without, user } = step {
            self.check_all_can_follow(*format, without, user)?;
        }
        let membership = &mut self.nodes.membership;
        membership.format.advance(step);
        membership.changed = self.version;
        self.nodes.flash_bytes = self.nodes.total_flash_bytes();
        Ok(())
    }

    /// Turns a joining node's release down, unless it can run in this pool. Any can found one.
    pub(super) fn check_release(&self, release: &Release) -> Result<()> {
        let membership = self.membership();
        if membership.members.is_empty() { Ok(()) } else { release.check_fits(membership.format) }
    }

    /// Call it before the node becomes a member.
    pub(super) fn note_release(&mut self, node: NodeId, release: Release) {
        let membership = &mut self.nodes.membership;
        if membership.members.is_empty() {
            (membership.format.in_use, membership.format.required) =
                (release.newest, release.newest);
        }
        self.nodes.records.entry(node).or_default().release = release;
    }

    fn check_all_can_follow(&self, format: Format, without: &[NodeId], user: &User) -> Result<()> {
        if !user.operator {
            return Err(Error::permission_denied("only an operator may finalize an upgrade"));
        } else if format <= self.membership().format.required {
            return Ok(());
        }
        let records = &self.nodes.records;
        let is_retired = |node: &NodeId| {
            self.nodes.state(*node) == Some(NodeState::Drained)
                && records.get(node).is_some_and(|it| !it.leased)
        };
        if let Some(node) = without.iter().find(|it| !is_retired(it)) {
            return Err(Error::bad_value(format!(
                "node {node} cannot be left out, since it is not drained and stopped; see `saltpan status`"
            )));
        }
        let behind = records.iter().filter(|(_, it)| it.release.newest < format).map(|it| *it.0);
        let (retired, others): (Vec<_>, Vec<_>) = behind.partition(is_retired);
        let problem = if !others.is_empty() {
            let more = if others.len() > MAX_NAMED_NODES { ", ..." } else { "" };
            format!(
                "not every node can follow to format {format}; start the new release on node {}{more}, or \
                 drain those that are gone for good",
                others.iter().take(MAX_NAMED_NODES).join(", ")
            )
        } else if retired.iter().any(|it| !without.contains(it)) {
            format!(
                "some drained nodes last ran an earlier release; upgrade and start them, or shut them \
                 out until then with `saltpan upgrade finalize --without {}`",
                retired.iter().join(",")
            )
        } else {
            return Ok(());
        };
        Err(Error::bad_value(problem))
    }
}
