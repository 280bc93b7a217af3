//! Starting a drain, calling it off and ending it. The scheduler moves the shards, as it does for repair.

use std::collections::BTreeSet;

use saltpan_proto::directory::{DrainMode, NodeState};
use saltpan_proto::{Error, Incarnation, MAX_DRAIN_FILL_PERCENT, NodeId, Result, User};

use crate::Directory;
use crate::nodes::NodeRecord;

impl Directory {
    /// A node that is down may be drained too: that is how one is retired for good.
    ///
    /// One that is drained already is kept out: its next process may have started before this was asked.
    pub(crate) fn drain(&mut self, node: NodeId, mode: DrainMode, user: &User) -> Result<()> {
        let (state, record) = self.managed(node, user)?;
        if record.drain.is_none() {
            if state != NodeState::Drained {
                self.check_room_without(node)?;
            }
            let version = self.version;
            self.change_member(node, |state, record| {
                record.drain = Some(version);
                if *state == NodeState::Up {
                    *state = NodeState::Draining;
                }
            });
        } else if mode <= self.membership().drain_mode(node) {
            return Ok(());
        }
        let membership = &mut self.nodes.membership;
        membership.drain_modes.insert(node, mode);
        membership.drain_modes.retain(|_, mode| *mode != DrainMode::default());
        membership.changed = self.version;
        Ok(())
    }

    fn check_room_without(&self, node: NodeId) -> Result<()> {
        let members = &self.nodes.membership.members;
        if self.nodes.is_programs_only(node) {
            return Ok(());
        } else if members.get(&node).is_some_and(|member| member.is_directory_only()) {
            return self.check_directory_fits_without(node);
        }
        self.membership().check_enough_without(node, &BTreeSet::new())?;
        let others = self.nodes.up().filter(|&(other, _)| other != node);
        let held: u128 = members.keys().map(|&any| u128::from(self.series.held_bytes(any))).sum();
        let offered: u128 = others.map(|(_, member)| u128::from(member.capacity_bytes)).sum();
        if held * 100 > offered * MAX_DRAIN_FILL_PERCENT {
            return Err(Error::no_space(format!(
                "draining node {node} would leave {} MiB of flash for {} MiB of data; add a node or delete arrays first",
                offered >> 20,
                held >> 20
            )));
        }
        Ok(())
    }

    fn check_directory_fits_without(&self, node: NodeId) -> Result<()> {
        let room_bytes = self.nodes.least_room_bytes(Some(node));
        if room_bytes < self.nodes.room_bytes.min(self.footprint_bytes()) {
            return Err(Error::no_space(format!(
                "draining node {node} would move its vote to a node with {} MiB for a directory of {} MiB; add a directory-only node first",
                room_bytes >> 20,
                self.footprint_bytes() >> 20
            )));
        }
        Ok(())
    }

    pub(crate) fn undrain(&mut self, node: NodeId, user: &User) -> Result<()> {
        let (state, record) = self.managed(node, user)?;
        if state == NodeState::Drained && !record.leased {
            let then = if record.drain.is_some() {
                "and run this again"
            } else {
                "to put it back in service"
            };
            let advice = format!("node {node} is not running; start it {then}");
            return Err(Error::unavailable(advice));
        }
        if record.drain.is_some() {
            self.change_member(node, |_, record| record.drain = None);
        }
        if matches!(state, NodeState::Draining | NodeState::Drained) {
            self.put_in_service(node);
        }
        Ok(())
    }

    /// The nodes that are down, and whose drains are to end all the same.
    pub fn retiring(&self) -> impl Iterator<Item = NodeId> {
        self.series.liveness().leaving.iter().copied().filter(|&node| {
            self.nodes.state(node) == Some(NodeState::Down)
                && self.membership().drain_mode(node) > DrainMode::Prepare
        })
    }

    /// Whether a drain is under way, and the directory knows of nothing that it must wait for.
    pub(crate) fn is_emptied(&self, node: NodeId) -> bool {
        self.nodes.records.get(&node).is_some_and(|record| record.drain.is_some())
            && self.nodes.state(node) != Some(NodeState::Drained)
            && self.series.held_bytes(node) == 0
            && (self.locks.of_node(node).next().is_none()
                || self.membership().drain_mode(node) == DrainMode::Force)
    }

    pub(crate) fn drained(&mut self, node: NodeId, incarnation: Incarnation) {
        if self.nodes.last_incarnation(node) == incarnation && self.is_emptied(node) {
            self.stop_awaiting(&[node]);
            self.change_member(node, |state, record| {
                *state = NodeState::Drained;
                // Without a lease, it may have a process that is starting.
                record.drain = record.drain.filter(|_| !record.leased);
            });
            self.grant_programs_only(node);
        }
    }

    pub(super) fn managed(&self, node: NodeId, user: &User) -> Result<(NodeState, &NodeRecord)> {
        if !user.operator {
            let advice = "only an operator may drain a node or put it back in service";
            return Err(Error::permission_denied(advice));
        }
        self.nodes.state(node).zip(self.nodes.records.get(&node)).ok_or_else(|| {
            Error::not_found(format!("there is no node {node}; `saltpan status` lists the nodes"))
        })
    }
}
