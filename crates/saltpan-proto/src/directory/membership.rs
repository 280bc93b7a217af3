//! Who is in the pool.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Error, Incarnation, NodeId, Result, TOLERATED_LOSSES, Version};

/// A node's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// It has a lease, but has not yet reported what it holds, so it does not count as a copy.
    Joining,
    /// In service.
    Up,
    /// It takes no new shards or transactions, and what it holds is moving away.
    Draining,
    /// It holds nothing and may be switched off. It stays so when its lease ends, and when the same
    /// process joins again.
    Drained,
    /// Its lease has ended.
    Down,
}

impl NodeState {
    /// Whether the node's shards count as copies.
    pub fn serves(self) -> bool {
        matches!(self, Self::Up | Self::Draining)
    }
}

/// What a drain does about the node's own programs. A drain that is under way only ever gets stricter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DrainMode {
    /// Data and teams move away, but programs may go on writing, and the drain does not end.
    Prepare,
    /// Only a team's ranks may begin writes. The drain ends once no program needs the node.
    #[default]
    Wait,
    /// Likewise, but it ends whatever programs there are.
    Force,
}

/// Whether a node only runs programs, and keeps no shards and no vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProgramsOnly {
    /// It has not asked to.
    #[default]
    No,
    /// It has asked to, but may have shards or a vote. It serves as before until it has been drained.
    AfterDrain,
    /// It has had neither since it first joined, or was drained.
    Yes,
}

/// One node, as the directory knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// `host:port`, as other nodes reach it. It is part of its identity: only an operator changes it.
    pub address: String,
    /// Nodes that may fail together share a domain.
    pub domain: String,
    /// Its present or last incarnation.
    pub incarnation: Incarnation,
    /// The process that has or had that incarnation. Each process draws its own number at random.
    pub instance: u64,
    /// Its standing.
    pub state: NodeState,
    /// The flash that it offers for shards. None if it only keeps the directory, or only runs programs.
    pub capacity_bytes: u64,
    /// Whether it only runs programs.
    #[serde(default)]
    pub programs_only: ProgramsOnly,
}

impl Member {
    /// Whether it only keeps the directory, and so holds no shards and runs no programs.
    pub fn is_directory_only(&self) -> bool {
        !self.offers_flash() && !self.is_programs_only()
    }

    /// Whether it only runs programs, and so holds no shards and has no vote.
    pub fn is_programs_only(&self) -> bool {
        self.programs_only == ProgramsOnly::Yes
    }

    /// Whether it is of the kind that holds shards.
    pub fn offers_flash(&self) -> bool {
        self.capacity_bytes > 0
    }

    /// Whether neither the data nor the directory depends on it, so that it may be switched off at any time.
    pub fn keeps_nothing(&self) -> bool {
        self.state == NodeState::Drained || self.is_programs_only()
    }

    /// Whether it is one of the nodes over which shards are spread, even if it is away.
    pub fn is_storage_node(&self) -> bool {
        self.state != NodeState::Drained && self.offers_flash()
    }

    /// Whether it may be given new shards now.
    pub fn takes_shards(&self) -> bool {
        self.state == NodeState::Up && self.offers_flash()
    }
}

/// Every node that has ever joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The version of the last change to it.
    pub changed: Version,
    /// The nodes.
    pub members: BTreeMap<NodeId, Member>,
    /// The users' quotas, in bytes. Every node needs them, to bound what is not committed yet.
    pub quotas: BTreeMap<u32, u64>,
    /// The members that a starting pool still expects. Neither repair nor a reader gives their shards up.
    #[serde(default)]
    pub awaited: BTreeSet<NodeId>,
    /// The mode of each node's last drain.
    #[serde(default)]
    pub drain_modes: BTreeMap<NodeId, DrainMode>,
    /// The members that joined after the rings were laid, in that order.
    #[serde(default)]
    pub latecomers: Vec<NodeId>,
    /// Every node needs it, to compare versions with places in the log.
    #[serde(default)]
    pub numbering: super::numbering::Numbering,
    /// What nodes may store and send.
    #[serde(default)]
    pub format: crate::release::PoolFormat,
}

impl Membership {
    /// The members that may be made voters whatever the directory's size, besides one that is `leaving`. If
    /// there are enough directory-only ones, then only they, and the directory can outgrow the others' memory.
    /// Those others then only fill the places that are left, and only while it fits.
    pub fn electable(&self, leaving: Option<NodeId>) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.members.iter().map(|(&node, member)| (node, member));
        let staying =
            members.filter(move |&(node, it)| Some(node) != leaving && !it.keeps_nothing());
        let directory_only = staying
            .clone()
            .filter(|(_, it)| it.is_directory_only() && it.state != NodeState::Draining);
        let are_enough = directory_only.count() >= crate::VOTERS;
        staying.filter(move |(_, it)| !are_enough || it.is_directory_only())
    }

    /// The members that could hold a vote, whether or not they are up.
    pub fn keepers(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        self.members.iter().filter(|(_, it)| !it.keeps_nothing()).map(|(&node, it)| (node, it))
    }

    /// The flash of all storage nodes together.
    pub fn offered_flash_bytes(&self) -> u64 {
        self.flash_by_domain().values().fold(0, |sum, &bytes| sum.saturating_add(bytes))
    }

    /// How much of that can be filled. Each extent has shards in three failure domains or more, so no
    /// domain takes over a third of the whole, and no two take over two thirds.
    pub fn usable_flash_bytes(&self) -> u64 {
        let mut sizes = Vec::from_iter(self.flash_by_domain().into_values());
        sizes.sort_unstable();
        let width = u64::from(TOLERATED_LOSSES) + 1;
        let mut rest_bytes = self.offered_flash_bytes();
        if sizes.len() < width as usize {
            return rest_bytes;
        }
        let bounds = (0..width).map(|largest| {
            let bound = u128::from(rest_bytes) * u128::from(width) / u128::from(width - largest);
            rest_bytes = rest_bytes.saturating_sub(sizes.pop().unwrap_or(0));
            bound
        });
        bounds.min().unwrap_or(0) as u64
    }

    fn flash_by_domain(&self) -> BTreeMap<&str, u64> {
        let mut domains = BTreeMap::<_, u64>::new();
        for member in self.members.values().filter(|it| it.is_storage_node()) {
            let bytes = domains.entry(member.domain.as_str()).or_default();
            *bytes = bytes.saturating_add(member.capacity_bytes);
        }
        domains
    }

    /// Where a node can be called. Nowhere if it is out of service and another has joined at its address
    /// since, because that one would answer in its place.
    pub fn address_of(&self, node: NodeId) -> Option<&str> {
        let own = self.members.get(&node)?;
        let is_successor =
            |it: &Member| it.incarnation > own.incarnation && it.address == own.address;
        (own.state.serves() || !self.members.values().any(is_successor)).then_some(&own.address)
    }

    /// The mode of a node's drain, if one is under way.
    pub fn drain_mode(&self, node: NodeId) -> DrainMode {
        self.drain_modes.get(&node).copied().unwrap_or_default()
    }

    /// Whether a node's drain keeps a program on it from beginning a write.
    pub fn turns_writer_away(&self, node: NodeId, is_rank: impl FnOnce() -> bool) -> bool {
        match self.members.get(&node).map(|member| member.state) {
            Some(NodeState::Draining) => self.drain_mode(node) > DrainMode::Prepare && !is_rank(),
            state => state == Some(NodeState::Drained),
        }
    }

    /// Fails if a drain of `node` would leave too few nodes or failure domains to survive two losses.
    /// The nodes `without_drive` count as down.
    pub fn check_enough_without(
        &self,
        node: NodeId,
        without_drive: &BTreeSet<NodeId>,
    ) -> Result<()> {
        let Some((count, what)) = self.too_few_without(node, without_drive) else { return Ok(()) };
        let drives = if without_drive.is_empty() { "" } else { " with a working drive" };
        Err(Error::bad_value(format!(
            "draining node {node} would leave {count} {what} up{drives}, and it takes {} to survive two losses; add or start a node first",
            TOLERATED_LOSSES + 1
        )))
    }

    fn too_few_without(
        &self,
        node: NodeId,
        without_drive: &BTreeSet<NodeId>,
    ) -> Option<(usize, &'static str)> {
        let (own, enough) = (self.members.get(&node)?, usize::from(TOLERATED_LOSSES) + 1);
        let others = (self.members.iter())
            .filter(|&(id, it)| *id != node && it.takes_shards() && !without_drive.contains(id));
        let left = BTreeSet::from_iter(others.clone().map(|(_, it)| &it.domain));
        if others.clone().count() < enough {
            return Some((others.count(), "nodes"));
        }
        let is_needed = if own.state == NodeState::Down {
            // Retiring it takes no domain away that is up, but its copies must have somewhere to go.
            left.len() + 1 == enough && !self.lacks_third_domain(without_drive)
        } else {
            // A domain that is down is still one over which copies must be spread.
            let storing = self.members.values().filter(|it| it.is_storage_node());
            BTreeSet::from_iter(storing.map(|it| &it.domain)).len() >= enough
        };
        (is_needed && left.len() < enough && !left.contains(&own.domain))
            .then_some((left.len(), "failure domains"))
    }

    /// Whether only two failure domains are up, for want of no more nodes than the pool promises to
    /// carry on without. The nodes `without_drive` count as down.
    pub fn lacks_third_domain(&self, without_drive: &BTreeSet<NodeId>) -> bool {
        // One that is draining is not lost, and must keep its copies until a third domain can take them.
        self.draining_beside_lost_domain(without_drive) == Some(0)
    }

    /// Likewise for new bytes. A drain that began before the loss must not keep them from being written.
    pub fn lacks_third_domain_for_writes(&self, without_drive: &BTreeSet<NodeId>) -> bool {
        self.draining_beside_lost_domain(without_drive).is_some()
    }

    /// If tolerated losses have left only two domains up, how many nodes are draining in others.
    fn draining_beside_lost_domain(&self, without_drive: &BTreeSet<NodeId>) -> Option<usize> {
        let staying = self.members.iter().filter(|(_, it)| it.is_storage_node());
        let staying = staying.map(|(&id, it)| {
            (&it.domain, if without_drive.contains(&id) { NodeState::Down } else { it.state })
        });
        let up = staying.clone().filter(|&(_, state)| state == NodeState::Up);
        let domains: BTreeSet<_> = up.map(|(domain, _)| domain).collect();
        let elsewhere: Vec<_> = staying.filter(|(domain, _)| !domains.contains(domain)).collect();
        let lost = elsewhere.iter().filter(|(_, state)| !state.serves()).count();
        (domains.len() == 2 && (1..=TOLERATED_LOSSES.into()).contains(&lost))
            .then_some(elsewhere.len() - lost)
    }
}
