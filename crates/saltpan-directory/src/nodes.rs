//! What the directory knows of each node. `incarnations` and `drain` change it.

use std::collections::BTreeMap;

use saltpan_proto::directory::{Member, Membership, NodeState, ProgramsOnly};
use saltpan_proto::job::JobAttempt;
use saltpan_proto::release::{Gate, Release};
use saltpan_proto::{Incarnation, NodeId, TOLERATED_LOSSES, Version};
use serde::{Deserialize, Serialize};

use crate::series::Liveness;

pub(crate) const FULL_COPIES: usize = TOLERATED_LOSSES as usize + 1;

/// What the directory knows of a member besides what it tells the nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeRecord {
    /// The memory that it would give the directory as a voter.
    pub directory_bytes: u64,
    pub leased: bool,
    /// The version of the last change to the member.
    pub changed: Version,
    /// When the drain that is under way was asked for. It outlasts the node's incarnation.
    /// A drained node that still has one is [kept out](Nodes::is_kept_out).
    pub drain: Option<Version>,
    /// When it last came into service holding nothing. It is owed a share of older data.
    pub empty_at: Version,
    pub lapse: Option<Lapse>,
    /// The sequence number and the attempt of its incarnation's last `Readers`.
    #[serde(default)]
    pub readers: (u64, Option<JobAttempt>),
    /// What its last process runs or ran.
    #[serde(default)]
    pub release: Release,
}

/// What is kept for the programs of a node whose lease has ended in silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lapse {
    /// When it last lost its lease.
    pub at: Version,
    /// Whether the versions up to `at` are kept, because it has not reported its pins since.
    pub keeps_versions: bool,
    /// The shards of its transactions from this incarnation on are kept, unless they are closed.
    pub keeps_shards_from: Incarnation,
}

/// All that the pool's totals and its [`Liveness`] take from one member, but whether it serves.
#[derive(PartialEq, Eq)]
pub(crate) struct Contribution {
    domain: String,
    capacity_bytes: u64,
    is_programs_only: bool,
    directory_bytes: u64,
    drain: Option<Version>,
    leaving_state: Option<NodeState>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Nodes {
    pub membership: Membership,
    pub records: BTreeMap<NodeId, NodeRecord>,
    /// The least memory that any member which may have to vote would give the directory.
    pub room_bytes: u64,
    /// The flash of all members together, as far as it can be filled.
    pub flash_bytes: u64,
    /// The nodes that an operator holds, each with the time that is left.
    pub held_for_s: BTreeMap<NodeId, u32>,
}

impl Nodes {
    pub fn state(&self, node: NodeId) -> Option<NodeState> {
        self.membership.members.get(&node).map(|member| member.state)
    }

    pub fn contribution(&self, node: NodeId) -> Option<Contribution> {
        let member = self.membership.members.get(&node)?;
        let (&Member { ref domain, capacity_bytes, state, .. }, is_programs_only) =
            (member, member.is_programs_only());
        let &NodeRecord { directory_bytes, drain, .. } = self.records.get(&node)?;
        let leaving_state =
            matches!(state, NodeState::Draining | NodeState::Drained).then_some(state);
        let domain = domain.clone();
        Some(Contribution {
            domain,
            capacity_bytes,
            is_programs_only,
            directory_bytes,
            drain,
            leaving_state,
        })
    }

    /// What a joining node becomes, and the flash that then counts. A setting alone never takes a node's
    /// shards or vote away: the node may have lost its disk, and with that its knowledge of them.
    pub fn grant(
        &self,
        node: NodeId,
        programs_only: bool,
        offered_bytes: u64,
    ) -> (ProgramsOnly, u64) {
        match self.membership.members.get(&node).filter(|it| !it.keeps_nothing()) {
            _ if !programs_only => (ProgramsOnly::No, offered_bytes),
            Some(known) => (ProgramsOnly::AfterDrain, known.capacity_bytes),
            None => (ProgramsOnly::Yes, 0),
        }
    }

    pub fn is_programs_only(&self, node: NodeId) -> bool {
        self.membership.members.get(&node).is_some_and(Member::is_programs_only)
    }

    /// Whether a node's shards count as copies. Those that one which only runs programs may have left do not.
    pub fn serves_shards(&self, node: NodeId) -> bool {
        self.state(node).is_some_and(NodeState::serves) && !self.is_programs_only(node)
    }

    /// The node's present or last incarnation, 0 if it has had none.
    pub fn last_incarnation(&self, node: NodeId) -> Incarnation {
        self.membership.members.get(&node).map_or(Incarnation(0), |member| member.incarnation)
    }

    pub fn is_alive(&self, node: NodeId, incarnation: Incarnation) -> bool {
        self.last_incarnation(node) == incarnation
            && self.records.get(&node).is_some_and(|record| record.leased)
    }

    /// Whether it is drained, and stays so through restarts until that is called off.
    pub fn is_kept_out(&self, node: NodeId) -> bool {
        self.state(node) == Some(NodeState::Drained)
            && self.records.get(&node).is_some_and(|record| record.drain.is_some())
    }

    pub fn lapse(&self, node: NodeId) -> Option<Lapse> {
        self.records.get(&node)?.lapse
    }

    pub fn lapses(&self) -> impl Iterator<Item = (NodeId, Lapse)> {
        self.records.iter().filter_map(|(&node, record)| Some((node, record.lapse?)))
    }

    pub fn up(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.membership.members.iter().map(|(&node, member)| (node, member));
        members.filter(|(_, member)| member.takes_shards())
    }

    pub fn changed_since(&self, known: Version) -> impl Iterator<Item = (NodeId, &Member)> {
        let records = self.records.iter().take_while(move |_| self.membership.changed > known);
        let changed = records.filter(move |(_, record)| record.changed > known);
        changed.filter_map(|(&node, _)| Some((node, self.membership.members.get(&node)?)))
    }

    /// The membership without those members that have been as they are since `known`.
    pub fn changes_since(&self, known: Version) -> Membership {
        let members = self.changed_since(known).map(|(node, it)| (node, it.clone())).collect();
        Membership {
            changed: self.membership.changed,
            members,
            quotas: self.membership.quotas.clone(),
            awaited: self.membership.awaited.clone(),
            drain_modes: self.membership.drain_modes.clone(),
            latecomers: self.membership.latecomers.clone(),
            numbering: self.membership.numbering.clone(),
            format: self.membership.format,
        }
    }

    /// See [`Liveness::domains`]. Writers count the same members.
    fn shared_domains(&self) -> BTreeMap<NodeId, NodeId> {
        let mut domains = BTreeMap::<_, Vec<_>>::new();
        for (&node, member) in &self.membership.members {
            if member.is_storage_node() {
                domains.entry(&member.domain).or_default().push(node);
            }
        }
        let shared = domains.values().filter(|it| it.len() > 1 && domains.len() >= FULL_COPIES);
        shared.flat_map(|nodes| nodes.iter().map(|&node| (node, nodes[0]))).collect()
    }

    /// The least room of any node that may have to vote, once the one that is `leaving` has gone.
    pub fn least_room_bytes(&self, leaving: Option<NodeId>) -> u64 {
        let electable = self.membership.electable(leaving);
        electable
            .filter_map(|(node, _)| Some(self.records.get(&node)?.directory_bytes))
            .min()
            .unwrap_or(0)
    }

    pub fn total_flash_bytes(&self) -> u64 {
        match self.membership.format.allows(Gate::UsableFlash) {
            true => self.membership.usable_flash_bytes(),
            false => self.membership.offered_flash_bytes(),
        }
    }

    pub fn liveness(&self) -> Liveness {
        let members = &self.membership.members;
        let in_pool = members.values().filter(|member| member.is_storage_node()).count();
        let leaving = self.records.iter().filter(|(_, record)| record.drain.is_some());
        Liveness {
            serving: members.keys().copied().filter(|&node| self.serves_shards(node)).collect(),
            leaving: leaving.map(|(&node, _)| node).collect(),
            spares: in_pool.clamp(1, FULL_COPIES) as i16 - 1,
            domains: self.shared_domains(),
        }
    }
}
